# quota-5: a large datagram's fragments arrived too far apart, and it was lost without an event

**Found by** a model tester of quotas. An upload interrupted a bulk datagram of 60 kB for 44 s, or shared 32 kbit/s with it, and the payload's kernel gave up after 30 s.

**Cause.** The link gives fragments their class's turns, and the far edge passed each to the host at once.

**Fix.** The far edge holds the fragments until it has all, and passes them on together. Only the last fragment starts a timeout: before it, the link may pause, or queue the datagram again.
A datagram that then lacks a fragment gets `datagram_expired` with the reason `incomplete`.

**Tests.** `TestFragmentsFromASlowLinkReachThePeerTogether` (edge), `TestLinkMayPauseAndRepeatAPacketBeforeItsLastFragment` (reassembly).

**Cost.** Up to 1 MiB for each recipient. The uplink needs the new spacecraft software.
