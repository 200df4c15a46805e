# resumed-1: a killed agent leaks its temporary file, which blocks later pushes

Found by a model tester of resumed file transfers.

**Symptom.** An agent got SIGKILL while it decompressed 40 MiB on a disk of 100 MiB. The resumed push and every new one failed with ENOSPC.
After a kill during the unpacking of a directory's delta, the directory stayed half old, and the job ended `interrupted`.

**Cause.** Only the pruning after seven days removed temporary files. `evictBaseForUnpacking` had also removed the base of the delta, which the resumption required.

**Fix.** A start removes the temporary files. If the whole body is on board, and so is an archive with the request's digest, an attempt unpacks that archive and needs no base.
The body is required so that a partly delivered push can still be cancelled.

**Test.** `TestStartRemovesOnlyTemporaryFiles` and `TestLinuxUnpackingResumesWithoutTheBaseOfItsDelta`. On real processes, both cases were installed in 2 of 2 runs, against 0 of 1 before.
The directory had 31 MiB on a disk of 110 MiB, and took 8 kB of uplink.

**Cost.** None measured.

The rest of this bug was fixed later; see [Jobs](../jobs.md).
No data is lost, and the outcome is true. No fix was attempted: the eviction also makes space for the last buffered bytes of the result, so it must precede the link.
