# Certificates that expire

**Problem.** Node certificates never expired (node-transport.md), so a copy of a key on a discarded disk stayed valid for as long as
its name was registered. Ordinary expiry brings three new failures: a wrong wall clock disconnects a node; a cluster that was down
for longer than the lifetime cannot connect in order to renew; and some running machine must hold a signing key.

**Who signs.** These were compared on paper; only the last was built.

| Option | Result |
|---|---|
| The authority's key, or one shared intermediate, on every gateway | A removed gateway can create an identity for any registered name. That is worse than no expiry |
| One intermediate for each gateway | Removing a gateway must invalidate what it signed, which disconnects healthy stations. HTTPS clients cannot check the registry at all |
| A permanent identity from the authority, and an expiring lease for the same key from any gateway | A gateway can extend an identity but not create one. The authority's key stays on the workstation |

**Which clock.** Cluster time needs connections, so a node accepts any lease until it has cluster time, and then checks its open
connections once. That alone does not survive a long outage: the first two gateways would get their time and refuse the third.
A grace period after every start would let each upgrade readmit every expired key. So the node's own lease is the evidence of an
outage. Renewal is due at 1/3 of the lifetime, so a running node expires only after an outage of 2/3, and by then every other lease
is more than half used. The same rule covers a step of cluster time, and a node that has no lease yet.
`TestOutageOfAnyLengthRefusesNoRunningNode` runs outages from 0 to twice the lifetime. A restore gives gateways new
leases, which would hide the outage, so it writes them half used.

**Wrong guess.** The first real-process test restarted two of three gateways and waited for a renewal. None came, because recovery
needs all three. That exposed a deadlock: one gateway expires, another restarts, and `write-config` needs the cluster that is waiting
for its result. Hence `write-config --offline`.

**Costs.** Renewal keeps the key, so a thief who connects and renews keeps it alive: removal is still the revocation. The API
certificate, spacecraft and radios have no lease, because HTTPS clients judge by their wall clock and the others reach no gateway.
