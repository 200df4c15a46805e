# link-14 = operator-15: after a change of leader, a receive-only pass carries nothing

Status: fixed by [data segments](../downlink-segments.md).

Found by a model tester of the link, and one of the operator's tools. A restart, a drain or a key rotation was enough.

**Cause.** The session's key was only in the old leader's memory, and such a pass permits no handshake. Also, a spacecraft never broadcast while it had an uplink, even from a station without a backhaul.

**Fix.** The data key outlives the leader. The spacecraft broadcasts until the first station of a pass has answered, and beside a station that has no gateway.

**Test.** `TestNewLeaderUsesAReceiveOnlyPass`, `TestReceiveOnlyPassIsUsedBesideACutOffStation`, `TestReceiveOnlyPassIsUsedBesideAStationThatIsNeverHeard`.

**Cost.** A gateway's disk can decrypt a recording of the data segments. After a change of leader, such a pass carries bytes but no reports.
