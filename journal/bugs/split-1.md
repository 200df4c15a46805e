# A second override repeated or lowered the fence epoch

Status: open if the second override's clock is behind the first one's epoch, and its deployment directory lacks the first.

Found by a model tester of partitions and overrides.

- **Symptom.** After a second override from a gateway that had missed the first, the first survivor's return erased 20 of 20 saved commands, or replaced them by lost ones.
- **Cause.** The epoch came only from the terms of the replicas that answered.
- **Fix.** An override's epoch is at least the time since 2025 in 128ths of a minute, the scale on which restores count generations. Stream numbers and link fences take the later of the generation and the epoch, so they need no more bits than after a restore. A restore takes the next minute. The registry's version has too few bits for a time, so it continues above the highest that a station reports (see split-3).
- **Limits.** A gateway that alone saw the first override's registry can keep that view until its data directory is emptied (read, not run).
- **Tests.** `TestOverrideStartsAtTheMinimumEpoch`, `TestEachRestoreAndOverrideRaisesTheLinkFenceAndTheCombinedEpoch`, `TestLaterOverrideOfAnotherLogUsesHigherNumbers`, `TestOverrideReplaysLostRevocationsAndExceedsAnEarlierOverride`.
- **Cost.** Stream numbers after an override are as long as after a restore.

## With an earlier clock

- **Symptom.** With clocks an hour ahead at the first override and correct at the second, the first survivor's return erased 5 of 5 saved commands. A restore after such an override had a generation below its epoch too.
- **Fix.** The command asks the gateway for its epoch (`dry_run`), raises that above the directory's earlier overrides and restores, writes it to `override.json`, and only then sends it (`epoch`). So a lost reply loses no epoch. A restore's generation exceeds the stored epoch. The file is separate because 73b1aa6 refuses unknown fields in `secrets.json`, and has its own lock because a command that waits for the blocked cluster may hold the directory's.
- **Tests.** `TestOverrideExceedsTheEpochOfAnEarlierOneWithALaterClock`, `TestOverridesAndRestoresAreOrderedDespiteTheClocks`, and the control of the script, which keeps 5 of 5. Overrides between this client or gateway and those of 73b1aa6 were run by hand, in both directions.
- **Cost.** One more request. The override fails if the directory is not writable, or `override.json` is damaged.

**What remains.** With a copy of the directory from before the first override, the 5 commands are still erased (the expected failure `split-1`). A client of 73b1aa6 and a local cluster store no epoch, and a restore from such a copy has only its clock (read, not run).
In the script, nothing that takes part in the second override has seen the first, so no floor exists: the gateways' `generation_file`s are older or new, and the station is stopped.
A running station or a spacecraft may have seen the first one's link fence, and a `generation_file` could store the epoch. Either would narrow the case further, but not close it, and neither was attempted.
