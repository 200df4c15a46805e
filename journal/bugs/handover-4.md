# handover-4: a new leader ignored the broadcast beside a faded station

The fix of [streams-4](streams-4.md) was incomplete.

**Found by** a model tester of handovers.

**Symptom.** The leader was killed while the two-way station was faded. The overlapping receive-only pass delivered nothing more: 2.7 of 4 MB.

**Cause.** A leader without a session refused the earlier session's segments while any locked station had an uplink, although no handshake can cross a fade.

**Fix.** It accepts them while any locked station is receive-only. As before, it takes no datagram and no segment below the committed number.

**Test.** `TestNewLeaderReceivesABroadcastBesideAFadedStation` (2.4 MB before, 4 MB after). With separate processes, all 4 MB arrive.

**Cost.** None known.
