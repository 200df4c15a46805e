# An upload that kept up with the link got no trickle

This page describes release 0.3. [A later decision](../stream-ends-and-stalls.md) closes what it leaves open.

Status: open. A planned LOS is covered from 4 KiB/s, and an unplanned one from 16 KiB/s. A sender that pauses just before LOS, or has only just started, cannot be: it looks like one that has finished its request, whose answer a held byte would delay by a gap.

- **Found by:** a model tester of recorded histories, and one of gaps of real length (longgap-2).
- **Symptom:** nginx timed out a slow upload in the gap, and its saved remainder ended `failed`.
- **Cause:** The spacecraft holds bytes back only while it knows of a backlog, and a slow sender has none at LOS.
- **Fix:** The ground withholds the last byte of a steady upload that is written in the last 2 s of a planned contact, so the spacecraft sees a backlog.
- **Test:** `TestSteadyUploadHasABacklogAtLOS`, `TestOnlyASteadyOpenUploadHasANextWrite`.
- **Cost:** Such an upload that ends in those 2 s without a FIN completes only in the next pass.

## Unplanned LOS

**Cause.** The byte was withheld only before the plan's end of the contact.

**Fix.** The ground follows each open upload's *run*, its writes since the last reply or pause of 2 s (`link/uploadrun.go`). Once a run has three writes, 0.25 s and 16 KiB/s, its last byte always waits for the next write:
for twice the run's longest interval, between 0.25 and 2 s. A reply or a FIN releases it at once. So the spacecraft knows of a backlog whenever the link ends. No protocol or format changes.

**Test.** `TestRunningUploadAlwaysHasABacklog`. On the executables, 28 PUTs of four rates and seven start times went to an nginx with a body timeout of 4 s, with a gap of 12 s. Twenty of them crossed LOS. One run each:

| LOS | Failed before | Failed after |
|---|---|---|
| The station is killed | 20 | 8 |
| The plan ends the pass | 20 | 9 |

Five of the remaining failures sent 8 kB/s. The others had started 0.15 s before LOS, or had made one write.

**Cost.** One run each, from a message's last write to its arrival:

| Traffic | Median before | Median after |
|---|---|---|
| Requests of 8 kB, each answered | 0.06 s | 0.06 s |
| Requests of 80 kB that take 0.8 s to write, without a FIN | 0.08 s | 0.27 s |
| Unanswered messages at 5 kB/s | 0.02 s | 0.02 s |
| The same at 20 kB/s | 0.02 s | 0.52 s |
| The same at 100 kB/s | 0.04 s | 0.24 s |

A PUT that writes once a second gets its answer 2 s later. If LOS falls in that wait, the request completes in the next pass.

**Rejected.** A lower rate limit: the [held bytes](longgap-6.md) would delay a live stream of 4 KiB/s by 3 s all the time. Parsing HTTP on board: it misses TLS, and an open chunked body may be waiting for an answer.
