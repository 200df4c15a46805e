# kernel-5: a short loss of lock made an uplink-only station repeat everything since AOS

Status: open for a fade that keeps the lock. The station cannot see it, and repeats nothing although it is idle (`test/knownbugs/link/one_way_fade_is_not_repeated.py`).
A rewind whenever the spool is idle would queue a stream's new bytes behind its repeats, and take airtime from an overlapping station. A separate queue of repeats with the lowest priority was not tried.

**Found by** a model tester of the core.

**Symptom.** After 1 s without lock, no new byte arrived in the last 25 s of the pass: 5.3 of 7 MB.

**Cause.** Closing a hop rewinds the spool to its confirmed positions, and a one-way hop confirms nothing.

**Fix.** When a one-way hop loses its lock, the station rewinds commands, openings, and the spans whose parity had not left 4 s earlier.
It repeats the rest once it has nothing else to send, or at once if the next hop is two-way. `Spool.Presume` was not used, because it puts a stream behind all others, whatever their priority.

**Test.** `TestUplinkOnlyStationContinuesAfterALossOfLock`; `TestUplinkOnlyStationRepeatsCommandsAfterALossOfLock` guards the repeat of commands. With separate processes, all 7 MB arrive within 40 s.

**Cost.** If frames were lost for over 4 s before the loss of lock, the later bytes of an upload can be useless until the repeat, which a full pass does not reach. The whole rewind repaired that case at once.
