# queries-3: sends wait while a gateway with a new disk rebuilds its history index

- **Found by:** a model tester, in the fix of [volume-3](0.4-volume-3.md). In release 0.4, only opens with a durable key and listings waited.
- **Symptom:** A shard had 150,000 finished streams, and its leader's disk was replaced. A send waited for 21 s, although two gateways had complete indexes.
- **Cause:** The leadership returned to the preferred replica once its log had caught up. Every send has a key, which is looked up in the leader's index.
- **Fix:** A replica refuses a transfer of the leadership while the batches that its index lacks span more than 15 s. A test for any missing batch would restart the 10 s before the return at each new batch.
- **Test:** `TestReplicaReportsTheRebuildOfItsIndex`, `TestLeadershipReturnsToARebuildingReplicaOnlyAfterItsRebuild`.
- **Not changed:** A rebuilding replica can win an election, and a leader whose index is damaged keeps its shard. Making it hand over was tried: with all replicas rebuilding, the leadership kept moving, probably because a new leader has not yet heard the others' refusals.
