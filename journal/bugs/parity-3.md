# parity-3: a fade at one uplink-only station wastes the next one's pass (open)

Closed by [the table of bytes in flight](../uplink-in-flight.md). The rest of this page predates that.

**Found by** a model tester of the fix of [streams-2](streams-2.md), which extended it to handovers.

**Symptom.** After a fade of 1 s at the first station, 2.69 of 5 MB arrived, although the second pass alone has 6 MB.

**Cause.** The second station continued beyond the hole, then sent the skipped bytes, and had no time to repeat the others.

**Failed attempt.** At a handover, and for live streams at the first lock after a gap, the leader sent no positions if the rest of the pass could carry the whole backlog.
All 5 MB arrived, but the repeat took the airtime of uploads that were admitted later ([shifts-2](shifts-2.md)). That needs no fault, so it was undone.

**Test.** The cases `fade`, `fade --no-counter` (2.78 of 5 MB) and `handover` (2.69 MB) of `test/knownbugs/one_way_continuation.py` are expected failures.
Commit 733a6d77 passes the last two, because it always started again there ([parity-4](parity-4.md), [streams-2](streams-2.md)).

**Open.** A station continues beyond a hole after a handover, a gap, an extension or its restart.
Without feedback, neither order serves both a fade and a faultless pass that fills later. Staged streams get their positions before AOS, when the backlog is not yet known; revoking them at AOS needs a new message, and was not tried.
