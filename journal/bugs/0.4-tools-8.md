# tools-8: a full blob store halted an accepted rollout

- **Found by:** a model tester.
- **Symptom:** A later stage could not store its archive, and failed.
- **Cause:** A first attempt was taken to have a sender who waits for its admission.
- **Fix:** Only the first stage fails at a refusal with a retry time. Later stages wait until their deadline, also for a full queue.
- **Test:** `TestLaterStageWaitsForSpace`.
