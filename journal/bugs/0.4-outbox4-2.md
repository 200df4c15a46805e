# outbox4-2: sent files on a late mount were stranded

- **Found by:** a model tester, in the [sent files](../sent-files.md).
- **Symptom:** A disk was mounted below the outbox 3 s after each start of the agent. After a restore, its kept file was never sent again, and got no event. It was never deleted either.
- **Cause:** An absent store counted as empty, and the stores were listed once. The records of its transfers were removed too.
- **Fix:** Each scan compares the stores' directories with those of the listing, and records any store that it finds, so a disk may also return under another path. While a store is absent, a record goes only with its last known file.
- **Test:** `TestLinuxSentFilesOfALateMountAreVerified`.
