# review-7: on an IPv6-only network, `connect` carries nothing

**Found by** a model reviewer of the clients on real networks. It printed an IPv4 endpoint, and every connection hung.

**Cause.** `ResolveUDPAddr` prefers an A record.

**Fix.** `connect` uses the addresses to which the machine has a route, IPv4 first, and rotates through all of them. It prints a notice when a handshake is unanswered.

**Test.** `TestLinuxEndpointsOmitAddressesWithoutARoute`.

**Cost.** None.
