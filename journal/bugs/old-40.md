# old-40: a leader's failure just before LOS delays downlink bytes by a gap

Status: fixed at a site with a recorder, which keeps the [data segments](../downlink-segments.md) until they are committed. Without one it is a limit of P2, which forbids a station to forward after LOS.

Reasoned by the developers. It shows when the gateway that holds the bytes fails, which for a large download is the client's.

**Cause.** Passed-through bytes wait in the leader's memory for the client's ACK.
