# Two logs could share the epoch of an abandoned override

A model found it by reading [the lineage check](../station-quorum.md). It was reproduced on simulated nodes, not on real processes.

- **Symptom.** With five voters, the surviving log continued in the abandoned epoch, which its state machine took for another override.
- **Cause.** An empty replica took its term from the abandoned log's answer, and passed it to a replica of the other log. The check compared only the epochs of entries, and the empty replica had none.
  It needs two overrides whose epochs are in the wrong order, a further empty disk, and a partition.
- **Fix.** A replica that has committed since an override takes a later epoch from a peer's term only if that peer has committed in the same epoch, or has itself been overridden and then saw this log.
  Otherwise it ignores the peer until an entry of that epoch can be compared.
- **Test.** `TestEmptyReplicaPassesOnNoAbandonedEpoch`. `TestRunningVoterAdoptsTheEpochOfASecondOverride` shows that a real override still spreads.
- **Cost.** A field in recovery's answer. Release 0.4 omits it, and is trusted as before. The empty replica stays out of its group until its data directory is erased again.
  That is also the remedy for an empty replica that restarts between a second override and the election, if its peers form a quorum without it.
- **What failed.** A first version required the override to have seen the asker's epoch. But two survivors can be overridden with different epochs, and one can commit a forced removal before the other asks again (`TestOverrideResumesFourVotersOfWhichTwoAreSilent`).
  That left one path: a replica of the abandoned override that never got an entry, has not restarted, and had an answer from the survivor just before that was cut off. `TestAbandonedOverrideWithoutAnEntryPassesOnNoEpoch` reproduced it.
  Such an answer now counts only while the survivor has had no leader, or for 3 s after the override, when the operator expects its effect anyway.
- **Rejected on paper.** A candidate could raise an epoch that it has only inherited. But a lagging follower could then raise it after the cluster has resumed, which a shard takes for another override, and fails its pending traffic.
  Storing the first position of each epoch with the log would change the stored format.
