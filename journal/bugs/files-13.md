# files-13: a full payload disk could not be freed

Found by a model tester of file transfers.

**Symptom.** The outbox deleted nothing, and `file delete` failed with ENOSPC.

**Cause.** Each removal first created a directory or a record.

**Fix.** The agent keeps a reserve file, and truncates it in steps of 64 KiB when such a write finds the disk full.

**Test.** `TestLinuxFullDiskCanBeFreed`.

**Cost.** 1 MiB of the payload's disk.
