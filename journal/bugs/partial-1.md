# partial-1: after a kill while an image unpacks, the push and its retries fail with ENOSPC

Found by a model tester of interrupted file transfers. It is a remainder of [resumed-1](resumed-1.md).

**Symptom.** An image with layers of 40 and 12 MiB was pushed to a disk of 170 MiB, and the agent got SIGKILL after the first layer. The resumed push, `job retry` and a repeated push failed.

**Cause.** `image.Unpack` rewrote the blobs that were already unpacked, which needs space for a second copy of the largest.

**Fix.** It keeps a regular file that has the blob's size and digest, and syncs it and its directories. Any other file is replaced as before.

**Test.** `TestUnpackRewritesOnlyDamagedBlobs`. On real processes, the resumed push was installed in 1 of 1 runs, against 0 of 1 before.

**Cost.** An existing blob is hashed instead of written. A kept blob also keeps its mode and modification time.
