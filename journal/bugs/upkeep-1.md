# upkeep-1: after an override, the agent deleted a partly saved file

Found by a model tester of the operator's tools.

**Symptom.** `override-recovery` lost the first 16 MiB part of a file. The agent sent only the other parts, and deleted the only copy.

**Cause.** The inbox's answer, by which the agent notices a loss ([operator-4](operator-4.md)), had only the generation of a restore.

**Fix.** It also has the shard's override epoch.

**Test.** `TestInboxAnswerChangesWithEachOverride`, with `TestPartsFromBeforeARestoreAreSentAgain`.

**Cost.** After an override, one more commit for each inbox stream. A file in progress repeats its confirmed parts, even if none was lost.
