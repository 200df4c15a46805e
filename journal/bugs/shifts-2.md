# shifts-2: an admitted upload missed two faultless uplink-only passes

Status: fixed. **Found by** a model tester of the fix of [parity-3](parity-3.md), which caused it.

**Symptom.** Adjacent passes had about 7.6 MB. 4 MB waited, and 2.5 MB of expedited bytes were admitted 2 s after the handover. 3.38 of the 4 MB arrived.

**Cause.** The second station started again from byte 0 because the backlog fitted its pass, but admission did not count that repeat.

**Fix.** The fix of parity-3 is undone: the leader always sends the earlier pass's positions, also those of live streams after a gap.

**Test.** `TestUplinkOnlyHandoverLeavesAirtimeForLaterTraffic`. With separate processes, both uploads arrive whole.

**Cost.** parity-3 again applies to handovers and to live streams.
