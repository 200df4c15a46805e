# Benchmark runner

**Problem.** Thousands of engineers and hundreds of payloads must be observed on one clock, without the observer becoming the limit.

## Decisions

- **Engineers and payloads are IP stacks inside the runner.** With 1,967 engineers and 805 payloads it takes 1.3 GB and
  half a core to one core at 35 MB/s. Kernel clients would need root, and would hide ACK numbers and windows.
- **128 hosts share a netstack, and engineers on loopback share 256 UDP sockets.** A netstack starts a goroutine for each core, which would be 900,000 for ten fleets on 32 cores,
  and their sockets exceed a limit of 20,000 open files. Each engineer keeps an address of its own. With 12,000 engineers the runner fell from 4.5 to 2.4 GB.
- **Rows are identified by source address and port, not by a header in their content.** A row of one byte, a refused SYN and an
  event can then all be attributed.
- **One health probe for each gateway, not for each client.** 2,000 clients would make 6,700 probes a second. The price is that all
  clients of a gateway move at the same instant, and that the gateways' CPU figure leaves out probes.
- **The drain runs in rounds of six contacts for each core, which share 600 Mbit/s.** The first version gave each spacecraft at least 10 Mbit/s, 3 Gbit/s in all.
  On an overloaded machine delivery then fell to under 1 MB/s. Limiting only the rate left 300 simultaneous links, which
  saturated 8 cores at 7 MB/s.

## Wrong guesses

- *Any delivered byte is progress.* A spacecraft sends held-back bytes one at a time for 170 minutes, which would keep the drain of
  a stalled stream running. Single bytes no longer count.
- *Every radio record names its spacecraft.* The last write of a killed station arrives after its contact is forgotten, and was
  reported as a violation of P2. The runner now finds the spacecraft through the contact ID.
- *A failed pass never has lock.* Its station tracked it 15 ms longer than the loss of carrier lasted, so it locked and sent a frame,
  which broke P2. The checker was right and the simulation wrong: a loss of carrier now extends 0.5 s beyond its contact.
- *A busy machine gives approximate figures.* At a load average of 120 to 340 on 32 cores, the standard workload's uplink yield was 0.38.

## What the first runs found

- A command saved while its spacecraft was down ended `failed`. The ground released it to the old session as soon as lock returned,
  which was earlier than the upper bound on the new boot's start. After a contact regains lock, the link now releases nothing until
  the spacecraft answers. That costs one round trip there, and nothing at AOS.
- A stream was reported `expired` after a spacecraft restart: the payload's ACK released bytes that the rebuilt connection had yet to read.
- A resumed gateway silenced a client for 15 s.
- WireGuard buffers of up to 515 MB kept gateways above their memory limit, and garbage collection took 49 % of their CPU time.

## Many small writes

Two load machines ran out of memory with 100,000 streams of small writes, and one had a third of the fleet.

**Slices.** The slicer evened out bytes, of which such streams have few. It now balances nodes, contacts, rows, writes and bytes together.
For the tenfold fleet with every downlink saturated and 100,000 such streams:

| Slices | Slicer | Spacecraft | Rows | Contacts | GB | Engineers in all |
|---|---|---|---|---|---|---|
| 10 | bytes | 198 to 353 | 17,718 to 24,710 | 39 to 39 | 74 to 76 | 23,074 |
| 10 | balanced | 300 to 300 | 22,322 to 22,470 | 39 to 39 | 74 to 76 | 19,998 |
| 16 | bytes | 24 to 288 | 2,594 to 20,838 | 23 to 28 | 45 to 49 | 30,887 |
| 16 | balanced | 172 to 204 | 11,046 to 15,836 | 20 to 26 | 39 to 51 | 49,850 |

A spacecraft stays in the slice for its range of numbers while there is room, because a customer in two slices becomes two customers. That preference
costs balance: one fleet in four slices leaves one with 1.32 times its share of rows.

**Memory.** The IP stack kept each unacknowledged write as a segment, each payload connection had a buffer of up to 64 KiB, and the history grew with each write.
A client now merges its writes beyond 16 unacknowledged ones, buffers follow the row's rate, and slow rows are sampled once a second. With 3,000 streams of
20 one-byte writes a second, and all gateways paused for 25 s, the runner's peak fell from 1,952 to 291 MiB, and the history from 27 to 7 MB. That is one run each,
at a load average of 130 to 150; the three changes were not measured apart.

## The drain's rate

The field workload's drain took over 200 s, because its contacts shared 600 Mbit/s on any machine. They now share 75 Mbit/s for each core, which
changes nothing up to 8 cores. On 32 cores, 3.2 GB of pulls drained in 21 s instead of 56 s (one run each, at a load average of 45).

## 100,000 small writes a second

A write cost the runner 47 µs at 30,000 a second, of which the scheduler took 26 %. The floor is about 14 µs: two system calls, two ciphers and two TCP steps.

- Paced writes wake on a grid of 1 ms and reuse their timer, and ACK samples are encoded without reflection. Together: 47 to 44 µs on loopback, one run each.
- *Two sockets for each core instead of 256* should have let a reader take several packets at each wake-up. The readers' time rose from 6.9 to 8.9 s, so it was reverted.
  The run above still had it.
- *One event loop in place of a goroutine for each stream* was not built. The writers' timers and selects are 1 to 2 % of the profile. The rest is system calls, thread
  wake-ups, and cache misses on each stream's state in the tunnel and in TCP, which a loop would keep.

The cost falls with the rate, because wake-ups are shared. These runs are valid, and include the profiler's cost:

| Load | Gateways | Runner |
|---|---|---|
| 100,000 writes a second from 20,000 streams, on loopback | 3 of one core | 30 µs a write: 3 cores |
| The same with a ground network | 3 of two cores | 47 µs: 4.7 cores |
| 3 Gbit/s of downloads with a ground network | 3 of two cores | 2.7 cores |

Stations, spacecraft and radios are still real processes. Stubs for them would save about 3 cores for each fleet, but would have to follow every change of the protocols.

## The relay beside each gateway

**Problem.** With ten fleets on 16 machines, a gateway's part took 1.03 cores and its machine's own tunnel 1.2, for 118 MB/s each way in 9,000 packets a second.
On loopback, 28 % of the part's profile was the scheduler: a thread woke for each frame, each batch and each timer.

One fleet on three gateways and four slices, on 16 cores, seconds 16 to 26. The first and last rows alternated. Figures are sums over the machines.

| Relay | Gateway parts, cores | Trunk packets sent, 1000/s | Runners, cores | Gateways' input, MB/s | Gateways, cores |
|---|---|---|---|---|---|
| A goroutine for each device, trunk and queue | 2.30, 2.31, 2.26 | 9.1, 11.2, 9.0 | 5.5, 5.5, 5.2 | 480, 537, 481 | 6.2, 6.1, 5.9 |
| One poll every 0.5 ms, with raw system calls and keys inside the heap (not measured apart) | 1.55, 1.42 | 7.4, 8.0 | 5.4, 5.0 | 414, 538 | 5.9, 5.5 |
| And batches as long as the shortest delay, here 15 ms (e40d858b) | 1.41, 1.33, 1.29 | 6.0, 6.2, 6.1 | 5.0, 5.0, 4.6 | 382, 388, 400 | 5.4, 5.4, 5.2 |

**The gateways' gain is not the product's: the old trunks reordered a quarter of all packets.** That was found only because the gateways' traffic fell.
The likely cause is that a batch's time came from the wall clock but was compared by the monotonic one, so its packets were sorted by nanoseconds of noise.
Every earlier run on separate machines with `network.csv` had this. 9,000 UDP echoes through the loaded network, one run each:

| Path; its round trip and loss | Relay | Reordered | Lost | Round trip in ms: least, median, p99 |
|---|---|---|---|---|
| Engineer; 40 ms, 0.2 % | Old | 2,350 | 0.31 % | 41.5, 47.4, 59.5 |
| | New | 0 | 0.18 % | 41.0, 43.6, 52.1 |
| Gateways; 30 ms, 0.02 % | Old | 2,432 | 0.01 % | 31.4, 38.3, 51.3 |
| | New | 0 | 0.02 % | 31.0, 33.8, 43.8 |

- Longer batches reach a slice out of order across its trunks, which would add up to one batch interval to a queue behind a rate. Such packets are sorted first.
- **What remains is the kernel.** System calls are 70 % of the profile: 28 % write to the device, which includes the receive path that a network card's interrupt would run.
  Two copies in user space could go, for 10 %. They would need reference counts and partial vectored writes, and were left.
- Polling costs 0.1 to 0.15 cores for each part under light load, a quarter of it in wake-ups.
- Not built: joining frames as receive offload does, which would spare the gateway system calls; and real sockets in place of trunks, on which a virtual network would pay for each 1,500 bytes.
- The runner's profile is flat: the scheduler 22 %, the relay 21 %, receiving in tunnels 16 %, and sending 11 %.

**Starting ten fleets.** Each part decoded all 26 slices, and does so twice with `network.csv`. Decoding one slice of a file without indentation (70 MB for 118) takes 1.5 s of CPU and 200 MB
in place of 3.1 s and 590 MB. The heap is now touched on four threads while the cluster starts, and readiness is polled less often; neither was measured on new machines.
The 15 GB of spacecraft data were not reduced.

**The drain of ten fleets** takes 190 s, for about 7.5 GB in each slice at up to 60 MB/s. Max-min shares should have freed the rounds from small queues sooner. In a model of the planner they
did, after 21 s in place of 57, but the whole drain grew from 135 to 149 s, so they were dropped.
