# orbit-3: three paths skipped the check of reserved volume

**Found by** a model tester of passes. One customer was admitted 80 % of the only pass. Another's 45 % was admitted too as a concurrent open, a retry or a resumed upload, and the first upload expired.

**Cause.** Only an open made the check of [quota-4](quota-4.md), and it saw only committed streams. A retry also lost its known length, so its own volume was not reserved.

**Fix.** A retry and a resumed upload make the same check. It counts the opens and retries in flight, and the reservations themselves instead of the streams' recent activity. A retry keeps `ExpectedBytes`.
A change to a lower priority needs no such check, because it takes no more of the link than before.

**Tests.** `TestOpenLeavesTheVolumeOfAnUncommittedOpen`, `TestRetryLeavesTheReservedVolume` and `TestResumedUploadLeavesTheReservedVolume` (shard).

**Cost.** While a resumed upload is refused for this reason, each of its retries for credit, every 100 ms, scans the queue.
