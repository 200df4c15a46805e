# streams-4: a faded two-way station kept the downlink from a receive-only one

Status: fixed. The remainder below was fixed with [link-14](link-14.md).

**Found by** a model tester of streams.

**Symptom.** The two-way station faded but kept its lock. The overlapping receive-only pass carried nothing, and 0.97 of 3 MB arrived.

**Cause.** With an uplink carrier and no heard station, the spacecraft could not know that anybody listened, so it sent nothing.

**Fix.** A station's state message has the window of the current or next overlapping receive-only contact. The spacecraft keeps it beyond the hop, limited to the permit's end, and broadcasts while it has no two-way hop and both bounds of its clock are in that window. link-14.md shows why it must not broadcast without one.

**Test.** `TestReceiveOnlyPassIsUsedBesideAFadedStation` (utilization 0 before, 0.85 after). With separate processes, all 3 MB arrive within 20 s.

**Cost.** Two additive fields, sent only beside such a contact. Both the station and the spacecraft must be upgraded.

**The remainder** had two expected failures under `link-14`. Beside a station that is faded from its AOS, 0 of 1,048,576 bytes arrived, and beside one whose receiver has failed, 0 of 500,000. Without the fault, all did.
