# The edge's CPU time at full size

## Problem

With ten fleets on six gateways, `edge`, `tcp` and `tunnel` took 34 % of each gateway's CPU time. That profile had:

| Part | Of a gateway |
|---|---|
| Cache misses on some thirty objects for each small write, one after the other | About 13 % |
| `sendmsg`, half for ACKs and half for downloads; `recvmmsg` | 5.0 %; 1.4 % |
| Handshakes, about five times as many as rekeying needs; listing and importing sessions | 3.7 %; 1.3 % |
| ChaCha20-Poly1305 of downloads; their two copies; their checksums | 2.3 %; 1.5 %; 0.4 % |
| The runtime's scan of its timers, most of which belonged to WireGuard peers | 1.1 % |

**The readers were the limit, and not the loops.** A loop with its reader took about 0.3 cores. But 73 % of the input came through `RunAlone`, so a socket had not been empty for 10 ms.
In an execution trace, the readers waited 1.2 s for their loops and 1.9 s for a processor, and 0.3 s for datagrams. They paid those waits for every 32 datagrams.
Clients that heard nothing then started handshakes.

## Method

Three gateways of one core each run side by side, one with the old build and two with the new. 36,000 streams of 6,000 devices write 100 bytes a second.
Costs are from 10 s of `perf record`, in µs for each write, and include the system calls. Those runs were stopped before the drain.
The machine's speed varied by a third between runs, so only figures of one run compare. A light local load understates cache misses.

## Changes

| Commit | Change | Its own gain |
|---|---|---|
| Read larger WireGuard batches, and prefetch their peers | A read takes up to 256 datagrams | Input through `RunAlone` at full size: 73 % to 12 %, together with all other changes between those runs. A busy socket has 16 MiB of buffers instead of 2 |
| | Peers and sessions are prefetched, 32 at a time | Finding the peer and decrypting: 1.65 to 0.77 µs |
| | One runtime timer for all peers, and 256 counters of path changes instead of one | 1.1 % and 0.3 % of the profile at full size |
| Prefetch the objects of a batch of packets and steps | Flat tables of flows and devices, observers that are objects instead of closures, and one callback for all changed attachments | Input: 4.0 to 2.0 µs. Steps: 6.0 to 4.2. With the rows above: 20.0 to 14.5 |
| Send a download's bytes without copying them into the send buffer | The send buffer references the reader's memory, for at most 2 s | Copies fell from 0.32 to 0.12 of the cipher's time, which is about 0.2 s/GB. Its pages had been 126 MB of a gateway's heap |
| | Each loop sends on its own socket | Not measured: one core has one loop |
| Keep direct bytes out of the read-ahead budget | Two dozen downloads had exhausted that budget. Each then read 32 KiB for two loop crossings | A count: no such read in `TestDirectBytesNeedNoReadAheadBudget` |
| Save the secret of two static WireGuard keys for the next handshake | One scalar multiplication of five | `BenchmarkResponder`: 272, 224, 273 µs to 199, 197, 221 |
| Keep a small write's held ACK and chunk list inside the connection | Two objects fewer for each stream | Within the noise |
| Keep the cluster's WireGuard sessions without pointers | Two objects for each device, instead of about four for each session | They had been 12 % of a gateway's live objects |

With all of them, and the old build as each gateway in turn, the edge took 19.4, 16.5 and 19.9 µs where the old build took 23.1, 31.3 and 25.9. The kernel had 5 to 7 of each.
That build also had a cheaper `overload.Writer`. A later commit, "Keep the deadlines of WireGuard ticks in their heap", removed comparisons that took 0.1 µs.

An [earlier attempt at prefetching](write-ticks.md#what-failed) used ordinary loads, for which the processor waits. A prefetch instruction does not wait, so the misses of a batch overlap.

## Not built, and wrong guesses

- **`sendmmsg` for ACKs, and no `IP_PKTINFO` on a socket with one address.** In a C loop on loopback, each saved under 0.2 of 1.7 µs, which was within the noise.
- **Longer bursts, or fewer ACKs.** I expected bursts of about ten packets. On the field network a write has 30 on average, and the benchmark's clients send one ACK for 50 packets.
- **Holding back the changes of status for 4 ms,** for larger batches. With four loops and 10,000 writes a second, a batch of ACKs already has 13 steps, and a read 10 packets.
- **One clock reading for each batch.** A write makes eleven, for 0.9 µs. Four could go without affecting the pacer or the transmit gate.
- **No implicit nil checks in the prefetch passes.** Such a check is a load that waits, and they had 0.45 % of a profile. Without them the time moved into the prefetch instructions: 0.88 against 0.75 and 0.96 µs. Page walks probably bound both.
- **One `iovec` for a burst** instead of 44 took 4.9 instead of 5.8 µs in C, which is 0.015 s/GB.
- **A cipher with AVX-512** might halve the 0.9 s/GB of sealing. I know of no maintained Go library that has one.
- `releaseWithheldOutput` had 2.5 % of an earlier profile. It scans only devices with withheld output, so that was a gateway that was suspended.

## What stands in the way

The next run at full size had all of this but the last row and the direct bytes, beside other changes. It sealed 1.4 times as many bytes for each second, judging by the cipher's time.
The readers' waits for their loops fell to 0.8 s in a trace, and those for datagrams rose to 4.2 s. Four loops with their readers took 0.9 cores together, so they do not bind.

| Part | First run | Second run |
|---|---|---|
| All of `edge`, `tcp` and `tunnel`, of a gateway's CPU time | 34 % | 27 % |
| `sendmsg` and `recvmmsg` | 6.3 % | 6.5 % |
| Sealing | 2.3 % | 3.7 % |
| Handshakes of responders | 3.3 % | 1.2 % |
| The rest | 22 % | 16 % |

A third run, without faults and with all changes, carried the whole load with few refusals. The edge took 26 %, or 0.75 cores of each gateway, and 3 % of its input came through `RunAlone`.
The first run had taken 1.4 cores for three fifths of the downlink, but part of that was its overload.

The cost of a small write was not halved. The kernel and the ciphers are nearly half of what remains, and no other function but the prefetch has 1 % of a gateway.
A small write still touches about 25 objects, on as many pages. Fewer would need one object for a stream's `tcp.Conn`, `stream`, `pump` and `Handle`, which belong to three packages and two loops.
