# files-23: a restart sent confirmed outbox files again

Found by a model tester of file transfers.

**Symptom.** Without `CAP_LEASE`, files wait an hour for their removal; a restart resent them and began the hour again.

**Cause.** Confirmations and ages were only in memory.

**Fix.** The agent records each such file's digest, modification time and age, and compares them at its start.

**Test.** `TestConfirmationAndAgeOutlastAReboot`.

**Cost.** Those files are read once more, and again at each start. The record is written once a minute while any wait.
