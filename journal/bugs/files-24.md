# files-24: a killed `receive` left wrong modification times

Found by a model tester of file transfers.

**Symptom.** After a kill and a repeat, some files had the time of their download. A time of exactly 0 was always lost.

**Cause.** The time was set after the rename, and the repeat skipped the file. In a receipt, 0 stood for unknown.

**Fix.** The temporary file gets the time. `IsModifiedAtEpoch` marks a time of 0.

**Test.** `TestModificationTimePrecedesTheRename`.

**Cost.** An optional field in receipts.
