# passes-3: a command that the fast uplink-only station loses waits behind an upload

Closed by [the assignment of the uplink](../uplink-assignment.md). The rest of this page predates that.

Status: fixed for commands. A stream above 4 KiB, or of bulk priority, still has the delay under Cost, which the expected failure `passes-3` shows.

**Found by** a model tester of the link. It and five later commands arrived only when the fast pass ended. This was a regression of the fix of record-2.

**Cause.** Any stream's progress hid another stream's hole from the stall detector.

**Fix.** The detector compares each stream by itself.

**Test.** `TestCommandThatTheFasterOneWayStationLosesIsRepairedBesideAnUpload`.

**Cost.** The repair still takes up to two timeouts, about 35 s at 2 Mbit/s, where 73b1aa6 took under a second but carried a fraction of the volume.

## Commands

**Fix.** The two-way station also transmits small streams while it yields, for at most a sixteenth of the time. On the executables, the command that waited 26.9 s now arrives during the fade.
A shorter timeout was rejected, because parity can take a whole span, and a stall silences the fast station.

**Test.** `TestYieldingStationRepairsACommandThatTheFasterOneLoses`; `TestCommandsOfAYieldingStationLeaveTheUplinkToTheFasterOne` guards the share.

**Cost.** In virtual time, a backlog of only small streams gets 78 % of the fast rate instead of 83 %.
