# A shard saves nothing when a gateway fails while its other follower is far behind

Status: open. No change was made.

Found by a model, in benchmarks.

- **Symptom.** A follower that writes under 2.7 MiB/s is ignored, so its lag has no bound. If another replica then fails, nothing commits until it has caught up.
- **Cause.** A Raft follower acknowledges an entry only after all earlier ones, with their payloads.
- **Options.** Never ignoring the follower bounds the stall, but one defective disk then limits all uploads of the cluster, which trades a failure after two faults for one after a single fault; `TestVerySlowFollowerStopsThrottling` forbids it.
  Letting the follower skip committed payloads and repair them later would end the stall. But the failed gateway is then demoted while the leader has the only copy, and recovery assumes that either remaining voter has every commit. That needs a new recovery rule, which was not built.
