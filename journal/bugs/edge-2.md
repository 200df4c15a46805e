# A reader that paused for 60 s was reset

- **Found by:** a model tester of the edge.
- **Symptom:** A client got 4.6 of 30 MB and a RST, after the server had closed.
- **Cause:** `drainTimeout` applied to every stream whose writes were cut.
- **Fix:** The timeout applies only to a client that may be blocked in a write which will never be acknowledged, and is 15 minutes. Without any, such a client would hang until its reply expired.
- **Test:** `TestPausedReaderIsResetOnlyIfItsWriteIsBlocked`.
- **Cost:** A client that neither reads a large reply nor can write learns of the failure after 15 minutes instead of 1.
