# An override lost added shards

Status: open if the override's leader has not seen a registry with those shards.

Found by a model tester of the operator's tools.

- **Symptom.** After an override from a gateway that had missed the addition of shards and spacecraft, 4 of 4 commands were not found, although a running gateway held them.
- **Cause.** As in [keeper-2](keeper-2.md). The replay added the spacecraft without their shards, and allocated others.
- **Fix.** The override's command also carries each spacecraft's shard from the leader's view. It adds the shards, and the replay uses that assignment. The shards alone would not suffice: the replay would put an earlier spacecraft on a later shard.
- **Tests.** `TestOverrideReplaysEachSpacecraftOntoItsShard`. `split/override_loses_added_shard.py` keeps 4 of 4.
- **Cost.** A new field of the command and of the snapshot. The added shards may need the override too.

**What remains** (the expected failure `keeper-5`). With `--unseen`, every gateway that has the later registry is down during the override. A fix needs the shards in the stations' change log, which was not attempted.
