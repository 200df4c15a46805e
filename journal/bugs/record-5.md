# The reply to the retry of a TCP connection's stream could not be released

- **Found by:** a model tester of client records.
- **Symptom:** `stream read --release` exited 1.
- **Cause:** The retry had the client's port and was not detached, so the API took it for a live connection.
- **Fix:** It is created detached.
- **Test:** `TestRetryOfAConnectionIsDetached`.
- **Cost:** None.
