# handover-6: a lossy station keeps the uplink from a staged one without a backhaul

Closed by [the assignment of the uplink](../uplink-assignment.md). The rest of this page predates that.

Status: open. No byte is lost or delivered twice.

**Found by** a model tester of handovers.

**Symptom.** The first of two stations loses 80 % of its frames. The second is healthy and staged, but has lost its backhaul. 1.1 to 1.3 MB of a 3 MB upload arrive.

**Cause.** `listMerits` ranks `HasGateway` above the rate that loss discounts. One selection decides both directions, and only a station with a gateway can take the downlink.

**Failed attempt.** Ranking a station with backlog as if it had a gateway, while the other is lossy, gains the uplink at the downlink's cost. Utilization in virtual time, with both directions full:

| Loss | Uplink | Uplink with the change | Downlink | Downlink with the change |
|---|---|---|---|---|
| 40 % | 0.56 | 0.89 | 0.57 | 0.09 |
| 80 % | 0.16 | 0.94 | 0.13 | 0.07 |

A fix needs separate selections for the staged uplink and for the session. That was not tried.

**Test.** `test/knownbugs/overlap_with_loss.py cut-backhaul`.
