# files-6: overlapping pulls corrupted their file

Found by a model tester of file transfers.

**Symptom.** `pull` exited 0 with the right SHA-256, and the file had zeros in place of content.

**Cause.** Two equal pulls shared an unlocked partial file, which the second truncated.

**Fix.** The partial file is locked, and its name is checked again under the lock. The second command fails with a message.

**Test.** `TestOverlappingPullIsRefused`.

**Cost.** The destination's file system must support locks. The Windows lock is compiled, but was not run.
