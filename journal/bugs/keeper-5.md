# An override lost added shards

Status: open if the override's leader has not seen a registry with those shards.

Found by a model tester of the operator's tools.

- **Symptom.** After an override from a gateway that had missed the addition of shards and spacecraft, 4 of 4 commands were not found, although a running gateway held them.
- **Cause.** As in [keeper-2](keeper-2.md). The replay added the spacecraft without their shards, and allocated others.
- **Fix.** The override's command also carries each spacecraft's shard from the leader's view. It adds the shards, and the replay uses that assignment. The shards alone would not suffice: the replay would put an earlier spacecraft on a later shard.
- **Tests.** `TestOverrideReplaysEachSpacecraftOntoItsShard`. On the executables, 4 of 4 commands are kept.
- **Cost.** A new field of the command and of the snapshot. The added shards may need the override too.

**What remains** has the cause and the expected failure of `keeper-2`. With the gateway that held the commands down during the override, 4 of 4 were still lost.
That run has no script of its own: all replicas of those shards are then lost or down, and its control lost 1 of 3 too. A fix needs the shards in the stations' change log, which was not attempted.
