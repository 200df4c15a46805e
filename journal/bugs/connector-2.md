# connector-2: a deleted directory's base blocked its next version

**Found by** a model tester of the file connectors.

**Symptom.** On a disk of 100 MiB, after the deletion of a directory of 30 MiB, every push of a version that shared a fifth of it failed with ENOSPC, and left 4 of 10 files.

**Cause.** The fix of [seventh-3](seventh-3.md) evicts the base only if the delta's result does not fit. For a directory that is the archive, whose files need as much space again.

**Fix.** Once the archive of a directory or image is verified, the agent evicts its base if the files only fit without it. Unlike `StatusBaseMissing`, that needs no second upload.

**Test.** `TestLinuxBaseIsEvictedToUnpackItsDelta`. On real processes, the first push installs the directory.

**Cost.** All files count as changed. Another queued delta from an evicted base must be sent whole.
