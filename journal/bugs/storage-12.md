# A gateway with a full disk returned expired bytes

Found by a model tester of storage.

- **Symptom.** `stream read` printed a whole reply after its `reply_expired` event.
- **Cause.** A read used the local replica however stale it was.
- **Fix.** A replica that is stalled, blocked by its disk, rebuilding or without a leader is not read. A follower still serves freed bytes until it has applied their command or is found stale, which takes 2 s for a disk that has just hung.
- **Tests.** `TestReadBypassesAStaleReplica`, `TestFollowerThatIsFullOfLivePayloadsRecoversOnceTheyAreFreed`.
- **Cost.** A gateway without a leader no longer serves replies from its own replica.
