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

**Active devices.** With ten fleets on six gateways, each device made five writes a second, so none was ever silent for 2 s, and a gateway that refused traffic offered nothing at all.
After four faults, three gateways admitted 13,000 to 33,000 requests a second and refused more, while two that had returned admitted 2,000 and 6,000.
A refusing gateway now offers a device after 0.2 s of silence, unless one of its writes is unacknowledged or paused, since that answer would make it roam back.

| 300 such devices, 100 ms from their gateways; one run each, with the rule forced on | Writes a second, 20 s after a gateway's return | Longest wait for an answer |
|---|---|---|
| Before | 0, 969, 581 | 0.72 s |
| After | 431, 663, 462 | 0.86 s |

Both runs were valid. With writes that were evenly 0.2 s apart, only a quarter as many devices moved. It has not been measured under a real overload.

**Without waiting for an overload.** At full size that rule acted only for the few seconds of each failover, so a returned gateway kept a fifth to a half of the others' requests until the next fault.
Now one rule applies at all times: a device moves if no write awaits its ACK, and it has been sent no stream byte for 2 s. Each offer is made at a random time, because a round of exactly 1 s always met the same periodic writers in mid-write.
A gateway offers 2 % of its devices a second, if that is over 20.

| Three gateways of one core, 15,000 to 20,000 writing streams; one run each | Before | After |
|---|---|---|
| Connections of the returned gateway, 15 s after it became eligible | Under 100 of 20,000 | 2,560 of 15,000, where 5,000 is even |

Holding a device's ACKs during its move would let any device move, but was not built: it would delay each client behind NAT, which never moves.

**Limits.** A device that always has a write outstanding, or a download, stays. Its owner's packets would make it roam back during the claim. A write that falls into a move waits for the rebuild.
`connect` behind NAT stays too.

Offers pause for 10 s after the live gateways change. At full size, the survivors of a kill had begun to offer each other 20 devices a second in the middle of their takeover.
