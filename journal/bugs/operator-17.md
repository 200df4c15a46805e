# A replay stopped at an update of a spacecraft on an added shard

**Found by** a model tester of the operator's tools.

**Symptom.** Access stayed suspended with "no station has all changes", although the station had all.

**Cause.** The log omits added shards, so the replay allocated another, and rejected the logged record for changing its shard.

**Fix.** A replayed update keeps the current shard of a spacecraft, and the former shards of a customer.

**Test.** `TestReplayUpdatesASpacecraftOfAnAddedShard`.

**Cost.** None.
