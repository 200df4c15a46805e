# kernel-5: a short loss of lock made an uplink-only station repeat everything since AOS

Status: fixed when the pass has spare time. A backlog that fills it has the limit of [old-29](old-29.md).

**Found by** a model tester of the core.

**Symptom.** After 1 s without lock, no new byte arrived in the last 25 s of the pass: 5.3 of 7 MB.

**Cause.** Closing a hop rewinds the spool to its confirmed positions, and a one-way hop confirms nothing.

**Fix.** When a one-way hop loses its lock, the station rewinds commands, openings, and the spans whose parity had not left 4 s earlier.
It repeats the rest once it has nothing else to send, or at once if the next hop is two-way. `Spool.Presume` was not used, because it puts a stream behind all others, whatever their priority.

**Test.** `TestUplinkOnlyStationContinuesAfterALossOfLock`; `TestUplinkOnlyStationRepeatsCommandsAfterALossOfLock` guards the repeat of commands. With separate processes, all 7 MB arrive within 40 s.

**Cost.** If frames were lost for over 4 s before the loss of lock, the later bytes of an upload can be useless until the repeat, which a full pass does not reach. The whole rewind repaired that case at once.

## A fade that keeps the lock

**Symptom.** The station cannot see it, and repeated nothing although it was idle: 478,721 of 1,000,000 bytes arrived.

**Fix.** After 5 s with nothing to send, it repeats what it has transmitted, from a separate queue that every new segment precedes. A rewind would have put a stream's new bytes behind its repeats.
It does so only in the windows in which the leader's plan has no other uplink, so a station without a backhaul takes no airtime from another.

**Test.** `TestIdleUplinkOnlyStationRepeatsWhatAFadeHasLost`, `TestRepeatIncludesThePermitOfANewLeader`; `TestNewBytesDoNotWaitForRepeats` and `TestCutOffStationRepeatsNothingBesideAnotherUplink` are guards.
On the executables the upload arrives. Across a leader's and a spacecraft's crash, 21 repeated commands each ran once, and a cancelled and an expired one never, also with a spacecraft of 73b1aa6.

**Cost.** An additive field. The transmitter carries repeats until LOS. A new command waited for one repeated segment and its parity, until [parity-7](parity-7.md).
