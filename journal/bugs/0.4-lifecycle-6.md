# lifecycle-6: queued updates applied out of order

- **Found by:** a model tester.
- **Symptom:** An executable between two configurations ended `superseded`, with the message of a push.
- **Cause:** The first switch reset the other connections, and each job resumed by itself. The spacecraft's rule, no update older than one tried, is right.
- **Fix:** Every attempt of an update waits until no lower serial is running for that spacecraft. `superseded` has a message for updates.
- **Test:** `TestUpdateWaitsForTheOutcomeOfEachLowerSerial`.
- **Cost:** A later update's bytes follow the earlier one's outcome, and it also waits for a paused rollout. Its message names that job.
