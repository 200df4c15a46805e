# record-4: an unanswered handshake wasted every later receive-only pass

Found by a model tester of recorded histories, after the fix of link-14.

**Cause.** The spacecraft dropped its session for any initiation with a higher fence, also when its response could not return. It then broadcast under a key that no gateway had.

**Fix.** It changes at once only if the initiation arrives during a two-way hop, or has a higher epoch, and otherwise with the new session's first segment. A response is not sent in a later receive-only pass. Failed attempts: always waiting for a segment slowed failovers (5.5 s on a slow backhaul); trusting the station's gateway flag missed a cut just before AOS.

**Test.** `TestReceiveOnlyPassFollowsAnUnansweredHandshake`.

**Cost.** It needs the spacecraft's upgrade. A link that ends within the handshake's own round trip can still leave the two ends with different keys until the next two-way pass.
