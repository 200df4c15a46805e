# A second override repeated or lowered the fence epoch

Status: open if the second override's clock is behind the first one's epoch.

Found by a model tester of partitions and overrides.

- **Symptom.** After a second override from a gateway that had missed the first, the first survivor's return erased 20 of 20 saved commands, or replaced them by lost ones.
- **Cause.** The epoch came only from the terms of the replicas that answered.
- **Fix.** An override's epoch is at least the time since 2025 in 128ths of a minute, the scale on which restores count generations. Stream numbers and link fences take the later of the generation and the epoch, so they need no more bits than after a restore. A restore takes the next minute. The registry's version has too few bits for a time, so it continues above the highest that a station reports (see split-3).
- **Limits.** The clocks must order the two overrides, and an override and a later restore. A gateway that alone saw the first override's registry can keep that view until its data directory is emptied (read, not run).
- **Tests.** `TestOverrideStartsAtTheMinimumEpoch`, `TestEachRestoreAndOverrideRaisesTheLinkFenceAndTheCombinedEpoch`, `TestLaterOverrideOfAnotherLogUsesHigherNumbers`, `TestOverrideReplaysLostRevocationsAndExceedsAnEarlierOverride`.
- **Cost.** Stream numbers after an override are as long as after a restore.

**What remains.** With clocks an hour ahead at the first override and correct at the second, the first survivor's return erased 5 of 5 saved commands (the expected failure `split-1`). No node that takes part in the second override knows the first. The deployment directory could store the last epoch, and pass it in the request; that changes the API, and was not attempted.
