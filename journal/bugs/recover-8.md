# recover-8: after a backward correction, an uplink-only pass delivers nothing

**Found by** a model tester of recovery, with separate processes.

Status: fixed, except after a reboot of all gateways, a forward step or the upgrade, and in the cases of [offsets-7](offsets-7.md).

**Symptom.** After a correction by an hour, an uplink-only pass with a backhaul delivered no queued command. The next two-way pass did.

**Cause.** As in [time-3](time-3.md), the spacecraft's clock is still ahead: it steps back only over a lead that the age of a time message cannot explain, and only a round trip bounds that age.

**Fix.** Permits are in [link time](../link-time.md), so the spacecraft's clock need not step. On the executables the uplink-only pass delivers the command.

**Test.** `TestSpacecraftGetsItsClockAndPermitsInLinkTime`, `TestLinkOffsetFollowsSteps`.

**What remains.** A backward step may undo a forward one at an earlier reboot or at the upgrade, so that much of it still reaches the spacecraft. Hiding it would expire older bytes on board early.
Without a round trip, that time equals a delayed or recorded one. The expected failure `recover-8` shows it.
