# parity-3: a fade at one uplink-only station wastes the next one's pass (partly open)

**Found by** a model tester of the fix of [streams-2](streams-2.md), which extended it to handovers.

**Symptom.** After a fade of 1 s at the first station, 2.69 of 5 MB arrived, although the second pass alone has 6 MB.

**Cause.** The second station continued beyond the hole, then sent the skipped bytes, and had no time to repeat the others.

**Fix.** At a handover the leader sends no positions if the rest of the pass can carry the whole backlog, no upload is still open, and nothing expires before LOS.
It decides the same for live streams at the first lock after a gap, so that the fix of [parity-4](parity-4.md) does not expose them.

**Test.** `TestUplinkOnlyPassRestartsOnlyABacklogThatFits`. With separate processes, all 5 MB arrive.

**Cost.** Without a fade, such a backlog arrives later by the airtime of the repeat, which later traffic then lacks. That is as before streams-2.

**Open.** A station still continues beyond a hole if one of those conditions fails, after an extension or its restart, and for staged streams after a gap (`test/knownbugs/passes/one_way_continuation.py fade`).
Without feedback, neither order serves both a fade and a faultless pass that fills later. Staged streams get their positions before AOS, when the backlog is not yet known; revoking them at AOS needs a new message, and was not tried.
