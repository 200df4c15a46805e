# A shard that was moved before its first leader never started

Found by a model, in the simulator (seed 11025).

- **Symptom.** One of four gateways never came up and was removed. Its shards accepted no stream.
- **Cause.** Creating a group needed an answer from each replica, and a moved group without a log looks like one whose replicas are unreachable.
- **First fix.** A process that found all control replicas empty has forgotten nothing, so two of them create a shard after 3 s. That left out gateways without a control replica, gateways that restarted early, and added shards.
- **Fix.** The control group records which replicas of a shard's first placement have joined it. An empty replica commits its join before it votes, and gets the record as it was.
  Two replicas of which one had not joined have never been a quorum, so after 3 s one does not await the other, provided that the third answers.
  The record is void after a move or an override, and shards of earlier releases have none. The control leader also refuses to move a shard from its first placement while it has no leader, as the planner already avoided.
- **Rejected on paper.** Letting a shard serve only once the control group names its valid creation needs an identity in every Raft message and replica, to discard the others. Taking two empty replicas as proof that a shard is new turns two lost disks from a wait into a loss.
- **Tests.** `TestShardStartsWithoutAReplicaThatNeverJoins`, `TestReplicaThatJoinsLastNeedsOnlyOnePeer`, `TestWipedReplicaWaitsForAPeerThatHasJoined`, `TestEmptyReplicaDoesNotVoteBeforeItHasJoined`, `TestFaultsAroundTheFirstStartLoseNoAcknowledgedProposal`,
  `TestJoinReturnsNoReplicaThatMayHaveVoted`, `TestShardLeavesItsFirstPlacementOnlyWithALeader`. The simulator no longer overrides recovery.
- **Cost.** A control command and a field of its snapshot. An empty replica of a shard that has never moved starts one control commit later, and not while the control group lacks a quorum.
  A gateway that joins and is then lost for good, while another that has joined restarts, is the case of [old-6](old-6.md).
