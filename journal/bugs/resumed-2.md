# resumed-2: concurrent deltas fail although each fits

Found by a model tester of resumed file transfers.

**Symptom.** Deltas for three files of 30 MiB waited in one gap, with 44 MiB free on board. All three failed with ENOSPC.

**Cause.** Up to eight installations wrote their results at once, and each counted all of the free space as its own.

**Fix.** `lockSpace` sums the space of the running and waiting installations. One that finds less free runs alone, and evicts cached files once it has the lock.
It starts after the body has arrived, so no push holds the lock through a gap.

**Test.** `TestLinuxConcurrentDeltasShareTheFreeSpace`. On real processes, the three deltas were installed.

**Cost.** On a short disk, a push waits for the installations before it. From reading, two deltas against one base still need space for that base and both results.
