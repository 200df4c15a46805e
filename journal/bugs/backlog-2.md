# backlog-2: `connect --tun` lost its routes when its interface went down and up

This page describes release 0.3. [A later decision](../local-tool-ends.md) closes what it leaves open.

Status: open. **Found by** a model tester, as a lead.

**Symptom.** After `ip link set passvpn0 down` and `up`, `connect` kept running without a route to the VPN, and an open connection's next byte did not arrive in 10 s. 73b1aa6 is the same.

**Cause.** The kernel deletes the routes of an interface that goes down. `TUN` configured only an interface that it had just opened.

**Failed attempt.** 23738ea6 added the missing routes at each event that reports the interface as up. A model tester of that fix found two worse bugs, so it was undone:

- rejoin-1: wireguard-go also sends that event for a packet capture or a new MTU. A route that the administrator had deleted returned, and a LAN host became unreachable.
- rejoin-2: with two interfaces, the route went to the first that came up, and new connections belonged to another engineer.

Tracking `IFF_UP` would remove only the first. Without the fix, no saved byte is lost.

**Test.** The expected failure `backlog-2`.

**Cost.** None, since the attempt is undone.
