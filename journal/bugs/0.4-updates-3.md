# updates-3: a stalled or full data disk prevents every update (open)

Found by a model tester.

**Symptom.** With `data_dir` frozen, an update stayed `active`, and `status` had no problem. With that disk or the counter's filled by another file, it stayed `active` with `spacecraft_disk_full`. Rescue mode, which needs no `data_dir`, never started.

**Cause.** An update passes through the custody on that disk. The supervisor replaces only a slot without heartbeats, and both the loop and `diskActivity` send them however long the disk takes.

**To try.** End the heartbeats once one operation has taken `diskWaitTimeout`. That is not enough: a process in uninterruptible sleep survives SIGKILL, so the supervisor must stop waiting for it, and rescue mode must not open `data_dir` even for the revocation.
A full disk must keep its downlink, which can free it, so rescue mode is wrong there. The operator's streams would need custody in memory.

**Test.** `TestDiskOperationThatNeverEndsStopsTheHeartbeats` is expected to fail. It covers only the stall.
