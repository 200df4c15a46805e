# runbook-1: after a backward correction, an uplink-only pass expires new bytes early

**Found by** a model tester of the operator's procedures, with separate processes.

Status: fixed, except for [offsets-7](offsets-7.md).

**Symptom.** Clocks that were 240 s ahead were corrected in a gap. In the next pass, an open stream and two new ones expired 22 s into a lifetime of 180 s.

**Cause.** The spacecraft steps back only after a round trip, so it compared new deadlines with its old time. For the open stream, this came with the fix of [shifts-4](shifts-4.md).

**Fix and cost.** [Link time](../link-time.md).

**Test.** `TestOpenStreamKeepsTheLifetimesOfBytesSavedAfterABackwardStep` and `TestMeasuredStepsKeepLifetimesOnBothSidesOfTheLink` fail without the offset. On the executables all three streams are delivered.
