# Balancing devices over the gateways

**Problem.** A takeover moves every client off a failed gateway, and nothing moved one back. Every wg-quick file also names the first gateway.

| Option | Assessment |
|---|---|
| `connect` returns to its first gateway | Not built. It does nothing for stock clients, or for a gateway that the profile does not list |
| A home gateway for each device, by hash | Not built. It needs no messages, but moves two thirds of all new clients even when the load is even, and cannot compensate for clients behind NAT |
| The owner transfers the device by a claim | Not built. A client that cannot follow would lose its gateway |
| Gateways exchange device counts, and the receiver tries a handshake | Chosen. Only the client's answer claims the device, so a failed attempt changes nothing |

**Overshoot.** Reports are up to two rounds old, and all gateways act at once. In a model with that lag, the first rule needed 20 moves to spread 30 devices
from one gateway over three, where 18 suffice. Halving the step removed that. With 23 gateways of 100 devices and an empty one, each still offers one device
a round, which gives 125 moves for a net 105.

**A client that hears the receiver but cannot reach it.** wireguard-go changes its endpoint at the initiation, before any answer. So the owner sends keepalives after an offer that
did not lead to a claim.

**Measured.** In a test, 51 clients on one gateway end within four of each other on three. Three standard runs on separate machines had no reset and no violation,
and mean uplink yields of 0.981 to 0.982. In one of them the gateways made at least 1,638 offers.

**Limits.** A device that never falls silent for 2 s stays. Its owner's packets would make it roam back during the claim, and its transfer would halt.
`connect` behind NAT stays too.
