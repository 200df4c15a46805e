# third-4: an unanswered SOCKS dial delayed the stop of connect, and failed it

Found by a model tester of the clients' fixes. It was a regression from agents-4.

**Symptom.** Without a gateway, a stopped `connect` took 30 s, and reported unsaved bytes for a tool that had sent only its SOCKS request.

**Cause.** The drain counted the bytes of a proxy handshake as bytes for the payload.

**Fix.** Until the tool has the answer to its SOCKS or `CONNECT` request, the connection counts only if bytes follow that request.

**Test.** `TestLinuxCloseCountsAProxyDialOnlyWithBytesAfterItsHandshake`. With all gateways paused, the real stop went from 30.1 s and exit 1 to 0.4 s and exit 0.

**Cost.** Only Linux shows a socket's unread bytes, so elsewhere a stop does not report bytes that a tool sent before that answer.
