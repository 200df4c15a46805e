# An open that waited in a paused gateway reached the payload after its repeat was refused

- **Found by:** a model that reviewed earlier reports.
- **Symptom:** After 10 refused opens, the payload got 10 empty connections.
- **Cause:** The gateway confirmed the stream although its client had closed the connection.
- **Fix:** It withdraws the stream if the request has been cancelled by the time of the first commit.
- **Test:** `TestP3OpenWhoseCallerHasGoneIsNotConfirmed`.
- **Cost:** The withdrawn stream has a `cancelled` event.
