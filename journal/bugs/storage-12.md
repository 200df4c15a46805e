# A gateway with a full disk returned expired bytes

Found by a model tester of storage.

- **Symptom.** `stream read` printed a whole reply after its `reply_expired` event.
- **Cause.** A read used the local replica however stale it was.
- **Fix.** A replica that is stalled, blocked by its disk, rebuilding or without a leader is not read. Finding a hung disk takes 2 s, so the first read of each API download also asks the leader. Only a read that is already in progress can continue from a follower that has not applied the command.
- **Tests.** `TestReadBypassesAStaleReplica`, `TestCheckedReadOnAFollowerWaitsForTheLeader`, `TestFollowerThatIsFullOfLivePayloadsRecoversOnceTheyAreFreed`.
- **Cost.** A gateway without a leader no longer serves replies from its own replica. A download through a follower starts one round trip later.
