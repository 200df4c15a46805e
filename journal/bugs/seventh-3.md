# seventh-3: a deleted file's base blocked its next version

**Found by** a model tester of the file fixes.

**Symptom.** On a disk of 100 MiB, after the deletion of a file of 40 MiB, every push of a version that shared a quarter of it failed with ENOSPC.

**Cause.** A push never evicted its own base. The base, the delta and the result did not fit, although the whole file and its body did.

**Fix.** If the result of a received delta does not fit, its base is not installed, and the whole file would fit without it, the agent evicts the base and answers `StatusBaseMissing`.
Deciding before the delta arrives was rejected, because a deletion or the outbox can free the space meanwhile.

**Test.** `TestLinuxDeletedBaseIsEvictedIfOnlyTheWholeFileFits`. On real processes, `push --wait` installs the file.

**Cost.** The delta is sent once in vain: 70 MiB of uplink for the file of 40 MiB. Without `--wait`, the job ends `interrupted` and needs a retry.
