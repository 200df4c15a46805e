# status-2: `safe-to-stop` exited 0 beside an idle hung disk

What remained of [storage-1](storage-1.md), which a model tester of storage found.

- **Symptom.** 10 s after one idle gateway's file system was frozen, `status` showed no problem, and another gateway was safe to stop.
- **Cause.** Only a pending write showed that a disk hung.
- **Fix.** Each gateway writes an empty log record every 5 s, unless a write is pending. A hung disk shows within about 7 s.
- **Tests.** `TestIdleMemberWithAHungDiskIsLagging`, `TestDiskProbesOfAnIdleNodeKeepNoSegment`.
- **Cost.** One fsync every 5 s on an idle gateway.
- **Failed attempt.** A probe in the tick of package `replication` shifted the random draws of its seeded tests, and two with narrow limits failed. One of them, the slow disk of `TestRebuildOfManyGroupsWastesLittleOfASlowPath`,
  exceeds its limit of 1.25 on 3 of 10 seeds with the probe (1.23 to 1.29) and without it (1.23 to 1.26). The gateway now starts the probes, so they run in the simulator but not in those tests.
