# recheck-2: a spacecraft restart stopped the trickle of an upload with a short lifetime

**Found by** a model tester of the fix of [old-23](old-23.md), which caused it.

**Symptom.** After a restart in a gap, the server timed out an upload with a lifetime of 48 hours. It ended `failed` after 1.7 of 3 MB.

**Cause.** Without a clock, a spacecraft postponed every byte of a stream whose lifetime was below the default, including the trickle.

**Fix.** The trickle continues until the last committed time plus the uptime reaches the oldest byte's deadline. It also serves an upload that is wholly on board, but never its last 512 bytes.
A threshold on the remaining lifetime was rejected: after a longer downtime it would deliver whole commands late.

**Test.** `TestPostponedUploadIsOnlyTrickled`, `TestTrickleWithoutAClockLastsForTheRemainingLifetime`. With separate processes, the upload is delivered after SIGTERM and after SIGKILL.

**Cost.** One byte in 20 s can be late by the downtime, and by the uptime of earlier processes without a clock. One status flag, and a stored time on board.

**What remains.** A server still gets nothing until the next pass if a complete request has at most 512 undelivered bytes, or a stream at most 3,584 in all. Those could be an overdue command (`old-L11` in the README).

The uptime of earlier processes could be saved, so that part of the cost is an open bug; no fix was attempted. In the expected failure `streams/restarts_extend_trickle.py`, a spacecraft restarts every 7 s, and still trickles 12 s after the deadline. After a single restart it does not.
