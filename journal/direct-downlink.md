# Direct downlink

Status: replaced by [data segments](downlink-segments.md), which a client's gateway fetches from their holder.

## Problem

[Pass-through](downlink-pass-through.md) left one crossing: station, leader, the client's gateway. That is two bytes of three with three gateways, and 15 of 16
with sixteen. Each crossing costs an encryption, a decryption, two system calls and three copies, and a watch and a read for each 256 KiB.

## Design

[docs/internals/custody.md](../docs/internals/custody.md#direct-downlink) has the rules. Three questions decided it.

**Who repairs what a client's gateway loses?** Only the last option was built.

| Option | Why not |
|---|---|
| The leader gives a receipt when it hears of a segment, and fetches its bytes if needed | The spacecraft then believes that they arrived. A lost gateway needs a new reliable request, or a new session, which repeats all streams |
| The station tells the leader, in order, where each segment went | One slow gateway holds up the receipts of all streams |
| **No receipt until the leader has the bytes or their committed ACK** | The existing loss detection repairs every fault, once each stream is a lane of its own. Receipts have more ranges |

So custody, its commands and its stored formats are unchanged. The subscriber is a first-in, first-out cache, and the leader's path remains as the fallback for everything.

**Who tells the station?** The client's gateway, not the leader, because only its own lease shows that the path between the two works.

**Which key?** The session's downlink key, from the leader. Every gateway already has the ground's link key, so a key for each stream would protect nothing.

## Measurements

Three gateways ran on an idle machine of 32 cores, with 16 saturated passes of 30 s (2.9 GB) and their uplinks. The builds alternated. Such short runs include the uploads and the start of each stream.

| Perfect network | Through the leader (`43b93eb`) | Direct (`d024e39`) |
|---|---|---|
| Gateway CPU, s/GB | 18.6, 16.7, 17.3 | 15.5, 15.2, 15.3 |
| All traffic on loopback, GB | 15.67, 15.62, 15.66 | 13.45, 13.44, 13.44 |
| Downlink yield | 0.979, 0.980, 0.981 | 0.980, 0.981, 0.980 |
| Save latency p99, ms | 6.8, 6.1, 6.3 | 4.9, 4.8, 4.6 |
| Live command p99, s | 0.10, 0.09, 0.08 | 0.08, 0.13, 0.09 |

The 2.2 GB that disappear are the crossings between gateways.

On the field network, 14 passes of 35 s ran with one gateway killed. Three clusters ran side by side, and the first run through the leader was invalid.

| Field network | `c23696d`, direct segments disabled | `c23696d` | 3 s for a burst (`fd80079`) |
|---|---|---|---|
| Gateway CPU, s/GB | 23.5, 19.2, 19.8 | 21.6, 17.6, 17.9 | 17.6, 16.8, 17.6 |
| Downlink yield, mean | 0.921, 0.952, 0.948 | 0.909, 0.951, 0.950 | 0.951, 0.954, 0.949 |
| Downlink yield, worst | 0.81, 0.85, 0.83 | 0.75, 0.84, 0.84 | 0.85, 0.87, 0.86 |
| Failover stall, s | 2.4, 1.4, 2.0 | 1.9, 1.6, 2.6 | 1.3, 2.0, 2.4 |
| Direct share of 3.07 GB | 0 | 0.79, 0.84, 0.86 | 0.87, 0.87, 0.86 |
| Stored, MB | 39, 0.8, 0.8 | 17, 6.2, 2.1 | 0.5, 1.0, 0.5 |
| Ground packets, millions | 5.4 | 4.6 | 4.6 |

### Faults

`TestDirectDownlinkUnderFaults` runs in virtual time. Three clients download through three gateways that do not lead the shard, and the fault hits the first.
Lost airtime is counted over 16 s, and includes 0.1 to 0.2 s without any fault. These are seed 1.

| Fault | Lost airtime, s: leader | Direct | That client's stall, s: leader | Direct |
|---|---|---|---|---|
| Handover | 0.14 | 0.18 | 0.12 | 0.07 |
| The leader is killed | 1.04 | 0.96 | 0.78 | 0.78 |
| The client changes gateway | 0.10 | 0.18 | 0.11 | 0.18 |
| Its gateway is killed, and it moves after 1 s | 0.10 | 0.22 | 1.01 | 1.02 |
| The same, paused | 0.12 | 0.40 | 1.01 | 1.21 |
| Its gateway is cut off from the station | 0.10 | 0.38 | 0.12 | 0.97 |

That is the cost of the design: more gateways matter to a pass, and the radio repeats what one of them loses. The other two clients never stalled, except with the leader.

## What failed

| First version | Effect | Change |
|---|---|---|
| A timer renewed subscriptions | A gateway that no longer heard the station kept its streams, and its client stalled for the whole run | It renews them only in answer to the station's updates: 1.0 s |
| The lane waited for any subscriber | One slow path lost 11 of 16 s for all clients | The station returns to the leader for a minute: 0.3 s |
| The latest renewal got a stream | A gateway cut off from the leader shared the segments of a client that had left it: up to 2.5 s in 30 seeds | The highest owner epoch wins (`6bcf2c1`): up to 0.75 s |
| Every backhaul was split | At 20 Mbit/s and 600 ms, three connections reached 0.81 to 0.86 in virtual time, and one 0.92 | Only a backhaul as fast as the radio is (`53cbaa8`) |

## Storing sustained itself

With little traffic between gateways in the normal case, the fallback became a trap. Late clients have their bytes stored, that fills the network between the gateways, and so they stay late.
On separate machines, one killed gateway halved the downlink for over a minute. Two local workloads reproduced it, one run each on a busy machine:

| Workload | Build | Downlink yield: mean, worst | Live command p99, s |
|---|---|---|---|
| 6 passes of 40 s, 200 Mbit/s between 3 gateways, clients cut off for 3 s | Before | 0.79, 0.54 | 3.9 |
| | Pause while congested and storing (`a9441d8`) | 0.89, 0.86 | 1.8 |
| 8 passes of 50 s, 300 Mbit/s between 4 gateways, one killed, clients cut off for 2 s | Before | 0.90, 0.77 | 3.3 |
| | Also while a follower lags, and until the client has caught up (`2e041f1`) | 0.90, 0.85 | 0.6 |

Downloads were direct again about 5 s after each outage. The pause covers the customer, since the radio would otherwise start its next stream, whose client is as late.
Not built: a pause that the client's gateway requests before it hands anything to the leader.

## Further CPU changes

| Change | Its own gain |
|---|---|
| All streams record progress and read limits at the same instants (`722b2a1`) | 18.3 to 17.7 and 21.3 to 19.1 s/GB, in invalid runs on an overloaded machine |
| One write for a batch of segments (`f10f79a`); subscriptions share the answer to an update (`d96e350`) | Not measured apart |
| Stations join bulk for 100 ms instead of 32 (two constants, not committed) | None: 14.2, 13.2, 13.9 against 14.1, 13.4, 14.0 s/GB. The guess was that wakeups follow messages |

Those last runs are the 14 passes at `fd80079` on a perfect network, where 98.6 % of the bytes were direct. With `file` traffic, which is all stored, `c23696d` took 19.0, 16.6 and 17.1 s/GB,
at a save latency p99 of 27, 14 and 23 ms. An earlier profile of that path had 36 % in system calls, 13 % in six passes of AES-GCM, 9 % in copying and clearing, and 3 % in checksums.
The only copy between the station's message and the log, which joins segments, was under 2 %, and stays.

## A fast link

At 1.2 Gbit/s, one of two passes reached only 0.72. A client fell behind by more than the memory for direct segments, and the handoff, limited to 48 MiB, dropped 3,533 of them.
The radio repeated those, the client waited for them, and its buffer filled again. That limit now grows with the link's rate.
Three further passes, on a busy machine, reached 0.975, 0.92 and 0.96; two of them exceeded the base memory, and none dropped a segment.
