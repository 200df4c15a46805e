# handover-5: a leader's failure wastes the rest of a full receive-only pass

Status: open. It is another trigger of [old-29](old-29.md). No byte is lost or delivered twice.

**Found by** a model tester of handovers.

**Symptom.** The leader is killed 29 s before the LOS of a receive-only pass that the backlog fills. 2.4 MB arrive, against 8.5 MB without the failure.

**Cause.** The segments that are lost in the election leave a gap. Custody saves bytes only in order, and a broadcast repeats only when it is idle.

**Why it is open.** Without an uplink, the spacecraft cannot learn of the gap, so only the ground can close it. A station would have to keep the segments that it forwarded until they are committed, and forward them again to the next leader. That needs a commit report on the backhaul and a buffer at the station. It was not tried.

**Test.** `test/knownbugs/overlap_with_loss.py leader-in-broadcast`.
