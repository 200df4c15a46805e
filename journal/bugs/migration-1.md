# migration-1: a node connection followed a new source address without validating it

**Found by** an earlier review, which listed it in the README without a script.

**Symptom.** With in-process peers, a second socket sent a copy of each of the dialer's packets first. The listener then sent its packets to that socket, and none to the dialer.

**Cause.** The listener connected its socket to the source of the highest authentic packet number, so that a session survives a NAT's new mapping.

**Fix.** It sends a new source only a ping of 31 bytes, at most one every 40 ms. It changes the address once a newest packet from that source acknowledges such a ping.
Every release acknowledges a ping, so nothing is negotiated. A random challenge would also stop a registered node that forges its source and guesses the number, but such a node could claim an earlier version.

**Test.** `TestListenerSendsOnlyPingsToAnUnvalidatedAddress` fails without the fix. `TestDualStackListenerValidatesEachNewAddress` changes a NAT's mapping three times.

**Cost.** A new mapping takes one more round trip. A host that forwards packets in both directions faster than the real path is a valid path, and is used while it does so.

**Since then,** the pings [also carry urgent bytes](0.4-awaits-3.md) once the old address has been silent for 0.5 s. A second reader found that within RFC 9000: section 9.3 allows data to an unvalidated address,
and section 8 limits it to three times the bytes received. The old address keeps getting everything. Unlike section 9.4, a new IP address does not reset congestion control, which was so before.
