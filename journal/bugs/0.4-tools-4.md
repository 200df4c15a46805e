# tools-4: a backup dropped a rollout's present limit of failures

- **Found by:** a model tester.
- **Symptom:** A retry after the restore used the limit of the creation, and installed bad firmware on the second stage. The pause was lost likewise.
- **Cause:** Both were only in the job record, which no backup has.
- **Fix:** A retry and a backup copy the limit to the transfers, which already had the pause. A rollout without a record is `halted` if a target never started.
- **Test:** `TestRestoreKeepsThePresentLimitOfARollout`, `TestRestoreKeepsAHaltWithinTheLimit`.
- **Cost:** A gateway of 0.4 cannot read a transfer whose retry has another limit.
