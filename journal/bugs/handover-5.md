# handover-5: a leader's failure wastes the rest of a full receive-only pass

Status: fixed by [data segments](../downlink-segments.md).

**Found by** a model tester of handovers.

**Symptom.** The leader is killed 29 s before the LOS of a receive-only pass that the backlog fills. 2.4 MB arrive, against 8.5 MB without the failure.

**Cause.** The segments that are lost in the election leave a gap. Custody saves bytes only in order, and a broadcast repeats only when it is idle.

**Fix.** The holder keeps each segment until it is committed, and the next leader rewinds the streams there.

**Test.** `TestFullReceiveOnlyPassSurvivesALeaderChange`.
