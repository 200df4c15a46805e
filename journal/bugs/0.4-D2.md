# Two logs can share the epoch of an abandoned override

Status: open. A model found it by reading [the lineage check](../station-quorum.md). It has been reproduced on simulated nodes, not on real processes.

- **Test.** `TestEmptyReplicaPassesOnNoAbandonedEpoch` is expected to fail: with five voters, the surviving log continues in the abandoned epoch, which its state machine takes for another override.
- **Cause.** An empty replica takes its term from the abandoned log's answer, and passes it to a replica of the other log. If that one is then elected, both logs have entries in one epoch, and the check compares only epochs.
  It needs two overrides whose epochs are in the wrong order, a further empty disk, and a partition.
- **Rejected on paper.** A candidate could raise an epoch that it has only inherited. But a lagging follower could then raise it after the cluster has resumed, which a shard takes for another override, and fails its pending traffic.
  Ignoring an empty replica that requires a later epoch misses one that has its term from a heartbeat.
- **Left to try.** Store the first position of each epoch with the log, and compare that instead of the epoch. It changes the stored format.
