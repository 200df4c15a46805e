# backlog-2: `connect --tun` lost its routes when its interface went down and up

**Found by** a model tester, as a lead.

**Symptom.** After `ip link set passvpn0 down` and `up`, `connect` kept running without a route to the VPN, and an open connection's next byte did not arrive in 10 s. 73b1aa6 is the same.

**Cause.** The kernel deletes the routes of an interface that goes down. `TUN` configured only an interface that it had just opened.

**Fix.** At each event that reports the interface as up, `TUN` adds the routes that are missing. It replaces none, because the event also follows other changes, and another interface may have taken the route. It does not bring the interface up.

**Test.** `TestLinuxTUNRestoresMissingRoutesAfterLinkDown` failed without the fix. On real processes, a connection now continues after the interface was down for 0 s and for 2 s.

**Cost.** None measured. A spacecraft's interface is unaffected: its routes are the integrator's.
