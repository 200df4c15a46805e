# second-2: an override of the control group failed streams in a shard that lost nothing

**Found by** a model tester of overrides, with seven gateways.

**Symptom.** A command ended `failed` with `forbidden`, although the replay restored its payload at once.

**Cause.** An override raises the registry's version before the replay. A shard that kept its quorum took that registry for later than the one that had authorized the stream.

**Fix.** During a replay, a missing payload cuts a stream only once the change log has reached the stream's registry version.

**Test.** `TestStreamOfAPayloadThatIsYetToBeReplayedIsNotCut`. With separate processes, the command stays queued.

**Cost.** A stream whose payload cannot be replayed is cut when the replay ends or is stopped.
