# passes-1: after a correction of cluster time, a command runs twice

Status: open. The reported cases are fixed. A shard that commits nothing for as long as the clocks' error, just before the correction, sees no step. Connect locks also keep their times. Cluster time would need an epoch; that was not tried.

**Found by** a model tester of the link. A spacecraft on an empty or old disk got a command again that it had run before the step back.

**Cause.** A release later than a boot's start proves that no earlier boot had the stream. The release's time was from before the step, and the start from after it.

**Fix.** A shard keeps the highest time of its commands. At a command that is over 1 s earlier, it forgets all release times, so that those streams may have reached any earlier boot.

**Test.** `TestReleaseBeforeAStepBackMayHaveReachedAnyBoot`.

**Cost.** One field in the snapshot.
