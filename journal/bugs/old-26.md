# A late repeat of an open or a SYN created an empty stream

Status: open. A late open whose connection is still open gets a new, empty stream if its `transient:` key has been forgotten meanwhile. The gateway cannot tell it from a new request, and its client gets the stream's ID.

- **Found by:** a model that reviewed earlier reports.
- **Symptom:** 4 of 10 late opens gave the payload an empty connection. A SYN whose client had gone held a stream for 15 minutes.
- **Cause:** That of [old-L3](old-L3.md). An unanswered handshake had the timeout of an established connection.
- **Fix:** That of old-L3. A handshake now ends after 90 s.
- **Test:** `TestP3OpenWhoseCallerHasGoneIsNotConfirmed`, `TestHandshakeTimeoutEndsOnlyAnUnansweredHandshake`.
- **Cost:** A client that is unreachable for 90 s from its SYN on is reset.

**Why it stays.** A `transient:` key carries no time, and a request can be delayed for any time, so a late repeat equals a new request once its key is forgotten.
Keeping those keys for 30 days, like the others, would cover the script. It was not built: every open of the Go client would then enter the key index, and get `key_unverifiable` for 30 days after a recovery override or a damaged batch.
A full fix needs a deadline in the request, which is a change of the API. A client avoids the bug by closing the connection of a request that it repeats, or with an ordinary key.
