# Emulating the ground network in the benchmark

## The problem

The benchmark delayed a station's messages inside the station, and lost none. Over real sockets with 0.1 to 1 % loss, uplink yield fell from
0.98 to between 0.02 and 0.87, and no scenario showed it. The impairment has to be outside the nodes, so that older versions can be timed.

## Options

Only the last was built.

| Option | Verdict |
|---|---|
| `tc netem` | The test kernel has no such qdisc. Rows that share one rate and change with time would also need a tree of classes |
| TCP and UDP proxies | A proxy ends the TCP connection, so the kernel's congestion control never meets the loss |
| Two namespaces, with traffic classified by port | Cannot tell stations apart, nor impair the paths between gateways |
| A namespace and a TUN device for each gateway and station, with a relay in the runner | Chosen |

- The runner starts itself again in new user and network namespaces. It needs no root, changes nothing on the machine, and leaves nothing behind when
  it is killed. The nodes cannot exceed the machine's socket buffer limits, even if root starts the run.
- The devices use segmentation and receive offload, as network cards do. The relay splits each write into packets of 1,500 bytes before it draws losses.
  With a 1 ms lossless backhaul, 90501a9 got 0.85 of a 1.2 Gbit/s downlink in a 12 s pass, and the relay missed no packet. Offload was not timed by itself.
- On separate machines the relays exchange packets over TCP, because UDP would add loss that no row describes. This was tested with five parts on one machine only.

## Relaying whole frames

The relay took 47 % of the runner in downloads. wireguard-go's device split each write of 64 KiB into packets and computed their checksums; the relay queued
each packet in a heap; and the device joined them again. The relay now reads the virtio header itself. It draws loss and rate for each segment, queues each run that
arrives within 0.5 ms as one frame, and leaves the checksum to the kernel. Its timers fire on a grid of 0.5 ms.

The runner's CPU, one run each, with the nodes of 60afb575 on the same 8 cores:

| Load | Before | After |
|---|---|---|
| 1.5 Gbit/s of downloads: the relay; the whole runner | 0.77; 1.66 cores | 0.26; 1.21 |
| 30,000 small writes a second: the relay; the whole runner | 0.61; 2.14 | 0.43; 1.52 |
| The first 50 s of one fleet: the relay; the whole runner | 1.14; 2.33 | 0.53; 1.81 |

The whole runner also had the [changes to small writes](benchmark-runner.md#100000-small-writes-a-second).
The relay no longer joins packets that were sent apart, which a network card would. The gateways' CPU time in the downloads stayed at 18.2 and 18.5 s.
One geostationary pass of the fleet fell from 0.88 to 0.71, so six slow links were run three times with each relay, side by side: the mean yields were 0.904, 0.912 and 0.906 before, and 0.903, 0.916 and 0.915 after.

## Scoring

- A first idea for paced pushes was to count the time from each write to its delivery. Writes are 20 ms apart and take 100 ms, so that time has no
  gaps, and yield would still have been the push's rate divided by the link's. The checker instead runs an ideal queue over the writes, in steps of 1 s.
- In an outage a station may transmit bytes that were saved too late to be backlog. Counting them without their time would give yields above 1, so both are left out.

## 90501a9 on the field workload

One run, seed 1, on 32 shared cores. The load average rose from 10 to 177 during it, and the harness recorded saturation 38 times, so the run is invalid
for that reason too, and its figures are indicative. It also lacked its earlier contacts: the launcher dropped every contact that ended before second 0,
and nothing checked that they took place. A run without lock in one is now invalid.

| Figure | Value | Target |
|---|---|---|
| Uplink yield: mean, worst | 0.557, 0 | 0.97, 0.95 |
| Downlink yield: mean, worst | 0.103, 0 | 0.94, 0.88 |
| Command delay p99; live command delay p99 | 210 s; 6.8 s | 0.15; 0.4 |
| Uplink idle; handover stall; failover stall | 40 s; 10 s; 284 s | 0.1; 0.1; 1.5 |
| Save latency p99 | 3.0 s | |
| Datagram delivery ratio | 0.966 | 0.98 |
| Gateway RSS; CPU at a downlink share of 0.25 | 415 MiB; 228 s/GB | |
| Packets dropped | 20,515 of 20,079,161 | |
| Violations | P3 168, P5 22, wrongful refusal 1 | 0 |

One geostationary backhaul gave its two passes 0.01 and 0.03, and the pass without a backhaul had 0. The best pass had 0.92.
The checker with its [earlier exemptions](promise-checker.md) counted 10 violations of P3 in the same history.
