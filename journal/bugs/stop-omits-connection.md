# A stopped `connect` did not name every connection with unsaved bytes

- **Found by:** a model that repeated `TestCloseReportsUnsavedHTTPUpload` on a busy machine: 4 of 480 runs failed.
- **Symptom:** `Close` reported unsaved bytes, but its error could omit a connection that had some.
- **Cause:** A relay can read bytes after the drain's last poll. `Close` checked for that only if the drain had reported no unsaved bytes.
- **Fix:** It always checks, and adds the destinations that the drain has not named (733a6d77).
- **Test:** That test, which then passed 480 of 480 runs. No test forces the race.
- **Cost:** The error can have two lists of destinations.
