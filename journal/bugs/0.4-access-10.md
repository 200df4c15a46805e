# access-10: `device retire` discarded queued datagrams

Found by a model tester.

**How it showed.** They ended `datagram_expired (device_revoked)` at the next pass.

**Cause.** One test, at transmission, stood both for a revocation and for a gateway that had missed a retirement.

**Fix.** The leader refuses a new datagram of a device without access when it would save it, and discards a saved one only after a revocation. See [the design](../access-loss.md).

**Test.** `TestEachLossOfAccessAgainstEachKindOfTraffic`. `TestLeaderRefusesARetiredDevicesDatagramFromAStaleGateway` covers the refusal.
