# jobs-7: the HTTP proxy dropped the request of a tool that closed at once

Found by a model tester, as a lead.

**Symptom.** `connect` refused the connection with a notice, and later exited 0. The proxy also wrote a 400 to a connection that had sent nothing for 30 s.

**Cause.** Linux reports no owner for a closed socket, and only forwards identified a client before its handshake. The timeout counted as a bad request.

**Fix.** The proxy uses the listener of forwards, and closes a connection without a request silently.

**Test.** `TestLinuxHTTPProxyCarriesTheRequestsOfClosedConnections`, `TestHTTPProxySendsNoResponseWithoutARequest`.

**Cost.** On Linux, a connection to the proxy takes up to 0.1 s longer.
