# A late repeat of an open or a SYN created an empty stream

Status: open. A late open whose connection is still open gets a new, empty stream if its `transient:` key has been forgotten meanwhile. The gateway cannot tell it from a new request, and its client gets the stream's ID.

- **Found by:** a model that reviewed earlier reports.
- **Symptom:** 4 of 10 late opens gave the payload an empty connection. A SYN whose client had gone held a stream for 15 minutes.
- **Cause:** That of [old-L3](old-L3.md). An unanswered handshake had the timeout of an established connection.
- **Fix:** That of old-L3. A handshake now ends after 90 s.
- **Test:** `TestP3OpenWhoseCallerHasGoneIsNotConfirmed`, `TestHandshakeTimeoutEndsOnlyAnUnansweredHandshake`.
- **Cost:** A client that is unreachable for 90 s from its SYN on is reset.
