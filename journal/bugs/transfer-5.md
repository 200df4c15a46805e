# transfer-5: a pull needed twice the space of its file

Found by a model tester of file transfers.

**Cause.** The copy of the reply, from the fix of files-25, was given up only if its own write failed.

**Fix.** The copy is removed once its file system has under 32 MiB free, which is checked for each 256 KiB of content. If a write still fails with ENOSPC while there is a copy, as during its replay, the pull continues without it, unless it is the only copy (see jobs-2).

**Test.** `TestLinuxPullNeedsOnlyTheSpaceOfItsFile`.

**Cost.** On such a disk, the repeat of an interrupted pull may have to ask the payload for the rest.
