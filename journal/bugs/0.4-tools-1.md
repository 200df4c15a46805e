# A shard that had lost its three disks started as a new one

Found by a model tester.

- **Symptom.** With six gateways, the three of one shard were reinstalled. `status` had no problem, saved streams vanished, a key ran twice, and stream IDs repeated.
- **Cause.** Empty replicas of a shard that had never moved counted as proof that it was new.
- **Fix.** Each shard's leader has the control group [record](../sole-voters.md) that the shard exists. Empty replicas of such a shard wait with `recovery_blocked` for an override of one of them.
- **Test.** `TestShardWhoseDisksAreAllEmptyWaitsForAnOverride`.
- **Cost.** A control command for the shards that a process leads for the first time. None is logged while a gateway runs 0.4. A shard is created only after the control group has a leader.
