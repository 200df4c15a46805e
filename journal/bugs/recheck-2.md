# recheck-2: a spacecraft restart stopped the trickle of an upload with a short lifetime

**Found by** a model tester of the fix of [old-23](old-23.md), which caused it.

**Symptom.** After a restart in a gap, the server timed out an upload with a lifetime of 48 hours. It ended `failed` after 1.7 of 3 MB.

**Cause.** Without a clock, a spacecraft postponed every byte of a stream whose lifetime was below the default, including the trickle.

**Fix.** The trickle continues until the last committed time plus the uptime reaches the oldest byte's deadline. It also serves an upload that is wholly on board, but never its last 512 bytes.
A threshold on the remaining lifetime was rejected: after a longer downtime it would deliver whole commands late.

**Test.** `TestPostponedUploadIsOnlyTrickled`, `TestTrickleWithoutAClockLastsForTheRemainingLifetime`. With separate processes, the upload is delivered after SIGTERM and after SIGKILL.

**Cost.** One byte in 20 s can be late by the downtime. One status flag, and a stored time on board.

**What remains.** A server still gets nothing until the next pass if a complete request has at most 512 undelivered bytes, or a stream at most 3,584 in all. Those could be an overdue command (`old-L11` in the README).

## The uptime of earlier processes

**Symptom.** A spacecraft that restarted every 7 s still trickled 12 s after the deadline.

**Cause.** It added only the current process's uptime to its last committed time.

**Fix.** From command revision 5, a saved uptime advances that time, and reduces the relative deadlines of inbound bytes too. Uptime is a lower bound on elapsed time, so no byte expires early.
It is saved at each orderly stop, and while a read is postponed: first every second, then after each further quarter of the uptime, and at least every 10 s.

**Test.** `TestTrickleCountsTheUptimeOfEarlierProcesses`, which fails without the fix, and `TestInboundLifetimeContinuesAcrossRestartsWithoutAClock`.
With separate processes, a lifetime of 40 s and a restart every 7 s, the last byte came 0.3 s after the deadline with SIGTERM, and 4.2 s with SIGKILL. Without a counter, that was 0.2 and 3.3 s (one run each).

**Cost.** Those commits, none of which writes the counter. The uptime between the last save and a crash looks like downtime on the disk, and belongs to [old-23](old-23.md).
