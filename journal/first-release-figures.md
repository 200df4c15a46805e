# Figures of 90501a9

These predate the node transport, the TCP sender and staging. [Performance](../docs/performance.md) and [Scaling](../docs/scaling.md) have those that were measured again.
The checker then left time without a backhaul out of the yield.

Figures come from what clients, payloads and the radio observed in a [benchmark run](../docs/internals/benchmark.md) of real processes, through WireGuard
and TCP. Each list of numbers gives every run. Unless a row says otherwise, all nodes and clients shared one virtual machine with
8 AMD EPYC cores and one ext4 virtual disk. Its host was shared too, so speeds vary by about 25 %: compare only within a table.

## The standard workload

Nine minutes of 300 spacecraft, 24 stations and 2,000 engineers, with 1 % loss, a saturated downlink in a quarter of the passes, and ten faults.
All nodes and clients shared one virtual machine with 32 AMD EPYC cores and one disk, with raised scheduling priority. The three runs overlapped, starting 70 s apart.
Each was at `faa748a`, had a new seed, was valid, and broke no promise. `passvpn-bench generate standard DIR` writes a workload of the same shape.

| Figure | Run 1 | Run 2 | Run 3 | Target |
|---|---|---|---|---|
| Uplink yield: mean, worst | 0.982, 0.976 | 0.981, 0.975 | 0.981, 0.977 | 0.96, 0.95 |
| Downlink yield: mean, worst | 0.977, 0.971 | 0.977, 0.972 | 0.977, 0.971 | 0.96, 0.95 |
| Command delay p99, s | 0.318 | 0.295 | 0.296 | 0.4 |
| Handover stall, s | 0.00 | 0.00 | 0.00 | 0.1 |
| [Failover stall](#failover-stall), s | 0.93 | 0.91 | 0.96 | 1.5 |
| Late forwarding, s | 0.000 | 0.000 | 0.000 | 0.25 |
| Save latency p99, s | 0.0187 | 0.0225, missed | 0.0214, missed | 0.02 |
| Connection resets | 0 | 0 | 0 | 0 |
| Datagram delivery | 0.999 | 0.998 | 0.999 | 0.98 |
| Gateway RSS, MiB | 416 | 415 | 416 | 512 |
| Gateway CPU, s/GB | 52 | 51 | 50 | About 15 with every downlink saturated; [missed](#cpu-with-every-downlink-saturated) |

Save latency has no margin, and here nine gateways shared the disk. It is also missed [on separate machines](#with-a-machine-for-each-gateway).
[Four runs just before that commit](standard-workload.md#earlier-full-runs) had up to 0.041 s, and one a command delay of 0.41 s.
At this load, CPU time goes mostly to wakeups, small messages and fsyncs, not to bytes.

The `baseline` tag (`104aaf5`) and `6f908b7` ran alternately on an idle machine of that size, with one runner, on a 410 s cut that has all ten faults.
[journal/standard-workload.md](standard-workload.md) has the other figures.

| | Uplink yield, mean | Downlink yield, mean | Save latency p99, ms | Gateway CPU, s/GB | Wrongful refusals |
|---|---|---|---|---|---|
| `baseline` | 0.976, 0.976, 0.976 | 0.972, 0.972, 0.972 | 24, 10, 15 | 108, 106, 102 | 431 in each run |
| `6f908b7` | 0.979, 0.980, 0.979 | 0.974, 0.973, 0.974 | 10, 27, 9 | 40, 42, 39 | 0 |

Delivery estimates named the right pass for 97.3 % of 826 streams once all traffic was queued (93.9 % in the worst of six runs). The estimate printed at
save time, while other customers were still adding traffic, was right for 82 %. [journal/delivery-estimates.md](delivery-estimates.md) has the method.

## CPU with every downlink saturated

CPU-seconds of all three servers for each GB delivered, at about 1 Gbit/s, on the 32-core machine beside builds. The workload is the standard one with
`--downlink-share 1`, cut to its first 20 passes, which start within 5 s.

| | s/GB | Ratio of medians; target 0.5 |
|---|---|---|
| JetStream: 20 paced streams of 256 KiB messages, each with a consumer; three fsynced replicas, no TLS, 30 s | 28.9, 31.6, 30.5 | |
| passvpn, seconds 10 to 30 of a run without faults | 19.9, 18.1, 20.4 | 0.65, missed |
| passvpn, 150 s with a gateway kill, a gateway pause and a spacecraft kill | 19.9, 19.8, 20.6 | 0.65, missed |
| With [`minimize_cpu`](../docs/configuration.md), seconds 10 to 30 | 14.9, 13.8, 15.6 | 0.49 |
| With `minimize_cpu`, 150 s with those faults | 15.4, 16.5, 17.9 | 0.54 |

JetStream ran alternately with the last two rows. The 150 s runs were valid, with mean downlink yields of 0.971 to 0.973, or 0.962 to 0.968 with `minimize_cpu`.
That setting is off because it raises the p99 of save latency from 13 to 26 ms. Ciphers, copies and the kernel's network code need about 4.3 s/GB;
[journal/gateway-cpu.md](gateway-cpu.md) accounts for the rest.

## One link

The link has 2 Mbit/s up and 50 Mbit/s down, both saturated for 120 s, and loses frames in fades. Cells give the bytes read in order, in % of the link rate.

| Round trip, loss | Direction | passvpn | BBR in WireGuard | Target | Limit |
|---|---|---|---|---|---|
| 120 ms, 1 % (`link-120ms`) | Up | 97.1, 97.1, 97.4 | 60.1, 60.2, 61.4 | 95.5 | 97.5 |
| | Down | 97.0, 97.0, 97.1 | 84.2, 84.9, 85.3 | 95.5 | 97.5 |
| 300 ms, 10 % (`link-300ms`) | Up | 86.6, 87.8, 87.9 | 50.7, 50.8, 64.3 | 85 | 88.6 |
| | Down | 87.0, 87.2, 87.6 | 15.5, 52.0, 55.0 | 85 | 88.6 |

The limit is the data share of a frame, 0.985, times the share of frames that arrive. BBR is that of Linux 7.3, with buffers of up to 64 MiB, in wireguard-go.
It ran over a separate packet relay with the same rates, delay and fade model, and a 100 ms queue.

HDTN (`f92cec5c`) ran on the same machine as the `link-120ms` runs, at the same time, over such a relay with a 250 ms queue. Each pair of its nodes carried one direction,
as 64 KiB bundles over LTP, without encryption or custody transfer. It had 1,400-byte segments, a planned rate of 98 % of the link's, a link ping each second, and 20 sessions up or 200 down.

| HDTN | 2 Mbit/s | 50 Mbit/s |
|---|---|---|
| Bytes in order, % of the link rate | 93.9, 94.8, 95.0 | 93.6, 94.7, 94.7 |
| Bytes in any order, from 5 s after AOS | 95.3, 95.5, 95.7 | 95.3, 95.4, 95.5 |
| AOS to the first whole bundle, s | 0.72, 1.10, 2.60 | 0.45, 0.85, 2.09 |

![Throughput in both directions during one pass of link-120ms](pass.svg)

A dip is a wait for a retransmission. The bytes behind it are then read at once, which gives the peak that follows.

| Figure, at a 120 ms round trip | Measured | Target |
|---|---|---|
| AOS to a waiting command, established session, 1 % loss | p99 of 1,080 commands in 216 passes: 0.135, 0.137 s. With round trips of 80 to 174 ms: 0.144, 0.154 s | 0.15 s at p99 |
| The same in the first pass after a start, with the handshake | 0.183, 0.193, 0.196 s | 0.4 s |
| Echo of a keystroke beside a saturated uplink, p99, no loss, 32 cores | 191, 192, 195 ms. On a busy 8-core machine, 202, 247, 530 ms | 220 ms |
| Yield at 1.2 Gbit/s down (`link-fast`, cut to 40 s), 32 cores | Up 0.954, 0.963, 0.966; down 0.929, 0.949, 0.954 | 0.9 |
| The same for 120 s, with all nodes on 8 cores | Up 0.968, down 0.967 (one run) | 0.9 |

Repeat the keystroke figure with `go test ./test -run '^$' -bench Keystroke -benchtime 200x`.

## Short and unusual passes

`short-passes` gives each link passes of 30, 15, 15 and 60 s, with both directions saturated and no faults. Unless a row says otherwise, the link has 2 Mbit/s up,
a 120 ms round trip and 1 % loss. Cells give the mean and the worst yield of 12 passes, from three valid runs at `970cbf9`.

| Link or traffic | Uplink | Downlink | Uplink at `a5c0a1a` |
|---|---|---|---|
| Files | 0.982, 0.972 | 0.980, 0.973 | 0.973, 0.952 |
| Streams of about 8 kB | 0.975, 0.964 | 0.979, 0.970 | 0.964, 0.955 |
| Streams of about 600 bytes, 96 kbit/s | 0.943, 0.896 | 0.959, 0.881 | 0.899, 0.817 |
| Paced streams beside files, 256 kbit/s | 0.968, 0.954 | 0.977, 0.945 | 0.958, 0.926 |
| 9.6 kbit/s up, 2 Mbit/s down | 0.963, 0.917 | 0.971, 0.823 | 0.922, 0.819 |
| 64 kbit/s up, 20 Mbit/s down | 0.974, 0.933 | 0.978, 0.920 | 0.962, 0.935 |
| 256 kbit/s up, 50 Mbit/s down | 0.981, 0.960 | 0.977, 0.963 | 0.964, 0.905 |
| 20 Mbit/s up | 0.982, 0.972 | 0.981, 0.970 | 0.973, 0.961 |
| 660 ms round trip | 0.974, 0.961 | 0.959, 0.910 | 0.955, 0.942 |
| 300 ms round trip, 10 % loss | 0.971, 0.918 | 0.970, 0.945 | 0.964, 0.923 |

On a slow link, one fade can take a tenth of such a pass. A paused gateway idles the radio for about 5 % of a 15 s pass. Pushes that are paced below the link's rate
yield only what they offer. [journal/pass-yield.md](pass-yield.md) accounts for the rest.

## Saving to three replicas

In `ingest`, 30 unpaced pushes saturate the gateways for 10 s, beside 50 writes of 256 bytes a second. NATS JetStream 2.15.3 ran alternately on the same
machines, with three replicas, `sync_interval: always`, 30 streams, and two messages of 256 KiB in flight for each. It had no TLS and no tunnel, and its publishers
were connected to each stream's leader. Each cell has three runs on one machine, then three on another.

| | passvpn | JetStream | Ratio of medians | Target |
|---|---|---|---|---|
| Saved MB/s | 273, 264, 393; 398, 322, 281 | 137, 206, 202; 152, 146, 176 | 1.8 | 2, missed |
| CPU-seconds of all three servers for each GB | 14.0, 13.5, 9.2; 9.7, 12.1, 12.6 | 41.7, 25.4, 26.4; 41.2, 38.8, 30.9 | 0.35 | 0.5 |
| Small write, p50 in ms | 21, 22, 14; 14, 18, 21 | 126, 71, 84; 103, 108, 92 | 0.19 | |
| Small write, p99 in ms | 63, 111, 42; 37, 41, 49 | 323, 329, 240; 276, 340, 333 | 0.14 | 0.25 |

JetStream's message size matters. On a third machine it saved 160 to 177 MB/s with 256 KiB, and 225 to 257 MB/s at 22 to 24 s/GB with 1,000 KiB, where its p99 was 590 to 850 ms.

The shared disk is the limit. On that third machine, three processes that only append and sync random data in 2 MiB blocks got 418 to 456 MB/s each.
passvpn, which writes each byte once for each replica, saved 354 to 380 MB/s there.

### With a machine for each gateway

Each server had 4 cores and its own disk, and the clients had a fourth machine. The gateways ran as with `minimize_cpu`, which lengthens latencies.
The network between these machines is a tunnel that limits both systems, so these figures say little about disks. No target is met.

| | passvpn | JetStream |
|---|---|---|
| Saved MB/s | 168, 178, 177 | 154, 115, 177 |
| CPU-seconds for each GB | 17, 16, 18 | 23, 24, 22 |
| Small write, p50 in ms | 68, 60, 75 | 1,267, 58, 47 |
| Small write, p99 in ms | 164, 208, 192 | 1,875, 144, 132 |

With default settings on such machines, save latency p99 on the standard workload is 0.067 and 0.097 s in its two slices; the target is 0.02 s. A save takes up to three round trips and one fsync.
During a similar run, one TCP round trip between the machines took 2.1 to 3.6 ms at p50 and 10 to 40 ms at p99, and an fsync on a gateway 2.2 to 2.9 ms at p99.

## Memory against backlog

One gateway on 4 cores took a backlog for 64 spacecraft in five equal steps, once for each row. Resident memory rises to the collector's soft limit of 400 MiB
under any load, so the live heap shows the growth. It includes a payload cache of 32 MiB.

| Backlog after five steps | Live heap after each step, MiB | Peak RSS, MiB |
|---|---|---|
| 20 GB from fast clients | 42, 45, 49, 50, 71 | 420 |
| 3.3 GB in 2.6 million writes of 1,300 bytes | 42, 43, 43, 44, 44 | 414 |
| 2.6 million writes of one byte | 21, 23, 35, 34, 34 | 364 |
| A million datagrams, of which 194,662 were admitted | 77, 78, 78, 78, 79 | 417 |

The [index](../docs/internals/custody.md#index-memory) grows by 0.4 to 0.9 MiB for each GB of streams; larger backlogs were not measured. In the last step of the first row the disk was nearly full, which suspends the merging of extents.
Repeat with `go test ./test -run '^$' -bench BacklogMemory -v -timeout 0`, which needs 25 GB of disk.

A [full history](../docs/internals/custody.md#events-and-history) of 26 shards, which is 426,000 finished streams and as many events, adds 170 MiB of live heap
(`go test ./internal/custody -run '^$' -bench FullHistory`).

## A long gap

An ssh session through `passvpn proxy` and a 10 MB curl PUT through SOCKS both survived a real-time gap of 150 minutes (two runs, the latest at `57b2bf2`).

## Faults

| Figure | Measured | Target |
|---|---|---|
| Longest halt of any stream's ACKs after SIGKILL of a gateway (`leader-kills`, 6 kills) | Median 0.13 s, range 0.12 to 0.21 s. JetStream, 5 kills: median 4.9 s, range 3.4 to 6.0 s | 0.75 s |
| Elections during saturating ingest | None in the three runs whose logs were read | None |
| SIGKILL to the next ACK, for a single gateway with 20.1 GB of backlog | 1.4 s (one run) | 5 s |
| Rebuilding a wiped gateway with 3.9 GB, during four saturated passes | 13 s. Yield 0.969 up and 0.964 down, against 0.970 and 0.962 after a plain kill (one run each) | No loss of yield |

A killed process closes its connections, which starts the election at once. A pause or a partition takes about 0.5 s longer to detect.

### Failover stall

The target is 1.5 s. A *dense* schedule has ten gateway faults of mixed kinds in 180 s, beside 15 new connections a second. Each value is one run.
The clients [retransmit as `passvpn connect` does](../docs/internals/edge.md#when-a-gateway-fails); a stock client that loses a SYN waits at least 1 s.

| Workload | Machines | Longest stall, s |
|---|---|---|
| Dense, 3 gateways | One | 0.91, 0.99 |
| Dense, 12 gateways | One | 1.02 |
| `handover-chain` | One | 0.87; radio loss alone gives as much |
| `gateway-faults`; `gateway-disk-faults` | Separate | 1.34; 0.76, with an election timeout 0.1 s below the present one |
| Standard | Separate | 1.02, 1.05, 1.07 |
| Standard, 3 sites 40, 60 and 80 ms apart | Separate | 1.66 for a download, 1.55 for an upload's ACKs |
| Dense with nine faults, 3 sites | Separate | 1.40, 1.48, 1.54 |

With all nodes on one saturated machine of 4 cores, the two `gateway-*` scenarios stall for up to 3.5 s.

A gateway's failure does not stall the traffic that it does not serve. Longest halts in six faults of 12 gateways, with 36 spacecraft in contact:

| The failed gateway was | Acceptance, s | ACKs, s | Uplink delivery, s | Downlink delivery, s |
|---|---|---|---|---|
| The client's gateway, or the leader of the spacecraft's shard | 0.62 | 0.68 | 0.59 | 0.86 |
| A follower of that shard | 0.02 | 0.06 | 0.15 | 0.16 |
| Neither | 0.03 | 0.06 | 0.17 | 0.19 |
| (No fault) | | 0.05 | 0.13 | 0.16 |

The exception is a tunnel's first connection at a gateway, which also needs the leader of the shard that records the device.

A shard with two of its three replicas down saves nothing. With one gateway dead, a 2 s pause of a second stalled traffic for 3.3 s. A restart of the
second stalled it until 3.3 s after the first had returned, as [recovery](../docs/internals/storage.md#recovery) needs both. See [journal/failover-stalls.md](failover-stalls.md).

[journal/storage-speed.md](storage-speed.md) has each change's gain, and the trade-offs.

## Scaling

Unless stated, each gateway had a virtual machine of 8 cores (AMD EPYC), and the load ran on others, as in
[Separate machines](../docs/internals/benchmark.md#separate-machines). These machines differ in speed by up to two times. Their network is a tunnel in which plain TCP
carried 0.4 to 1.3 Gbit/s each way, so real hardware should carry more. Every row is one run. Yields are means of all passes, with the worst pass in brackets.

### Ten times the fleet

```sh
bin/passvpn-bench generate standard /tmp/workload --seed 440 --scale 11 --gateways 30 --downlink-share 1 --held-streams 7000
```

Ten fleets deliver just under 10 Gbit/s, so this is eleven: 560 s of 3,300 spacecraft, 264 stations and over 20,000 engineers, with the standard faults. Its 220 simultaneous passes
carry 10.7 Gbit/s, and 10.2 after the mass LOS. From second 70 on, 100,000 to 168,000 streams are open. The load ran as 22 slices with `--heap-mib 8192`, with the radios at niceness -20, the runner at -3 and the spacecraft at 0.

| Commit | Uplink yield | Downlink yield | Longest failover stall | Command delay p99 | CPU s/GB | Peak RSS, MiB | Valid slices |
|---|---|---|---|---|---|---|---|
| `526a3e3` | 0.982 (0.974) | 0.981 (0.960) | 1.54 s | 0.59 s | 36 | 832; 1,086 in the drain | 21 |
| `6f908b7` | 0.982 (0.972) | 0.980 (0.93) | 4.0 s | 0.64 s | 36 | 838; 1,035 in the drain | 0 |

**No run was valid on every slice.** In the first row, one timer of one runner fired 0.256 s late. In the second, the cluster was ready 9 to 13 s after the start time, and one slice was stopped in its drain, unchecked.
No checked slice had a violation. Each run had one reset connection: a command that was [in flight when its spacecraft was killed](../docs/internals/custody.md#spacecraft-restarts).

Times are those of the worst slice; in the first row the median slice had 1.0 s and 0.37 s. The offered load was the limit. A plan of 250,000 contacts was
merged and then shifted during each run, and each change was in force within 2.8 s. [journal/scaling.md](scaling.md) has all earlier and aborted runs.

### Gateways at their limit

The first 120 s of the standard workload, with files of 30 % of the size, without faults, and with two fleets for each three gateways: 660 Mbit/s offered to each.
At `34708a2`; all slices were valid, with no violation.

| Gateways | Delivered Mbit/s for each | CPU s/GB | Peak RSS, MiB | Uplink yield | Downlink yield | Limit |
|---|---|---|---|---|---|---|
| 3 | 608 | 36 | 499 | 0.979 (0.967) | 0.92 (0.82) | The machines' network |
| 6 | 647 | 31 | 442 | 0.980 (0.973) | 0.970 (0.83) | The offered load |
| 12 | 646 | 31 | 623 | 0.980 (0.970) | 0.970 (0.89) | The offered load |

A byte usually crosses two gateways, the shard's leader and the client's, so each machine sent 1.1 to 1.5 Gbit/s, and spent about 1.6 cores outside the gateway on that.
The gateway itself used 1.7 to 2.8 of the 8 cores, and wrote 17 to 43 MB/s. The limit at three is therefore attributed to the network. The product's own limit was not reached.

### Changing the cluster under load

Six gateways of 4 cores in three zones carried the standard workload, with these [operations](../docs/operators.md#change-gateways) in place of its faults.
Cells give the duration, and the longest halt of any traffic meanwhile. That was always a download, which radio loss alone halts for up to 0.7 s.

| Operation | One site | Three sites 40, 60 and 80 ms apart |
|---|---|---|
| `add-gateway`, until it has its share | Under 40 s; 0.71 s | Under 40 s; 0.78 s |
| Rolling restart of six, with `safe-to-stop --wait`, SIGTERM and 3 s of downtime | 32 s; 1.0 s | 35 s; 1.26 s |
| `drain` and `remove-gateway` | 16 s; 0.70 s | 39 s; 0.97 s |
| `replace-gateway` | 24 s; 0.94 s | 80 s; 1.03 s |
| SIGKILL, until its replicas are rebuilt elsewhere, with `dead_gateway_timeout_s` 30 | 46 s; 0.87 s | 69 s; 0.96 s |
| Uplink yield of the whole run | 0.982 (0.978) | 0.982 (0.976) |
| Downlink yield | 0.977 (0.970) | 0.971 (0.965) |

Both runs were valid, with no violation and no broken connection, and every shard ended with a replica in each zone. They also added two stations and 15 spacecraft, drained a station during
an upload that arrived intact, and removed that station and two spacecraft. The clients knew only the first six gateways.

### 100,000 open streams

The `open-streams` scenario at `--scale 10`: a gateway is killed while they are open. Both runs were valid, with no violation and no broken connection.

| Gateways | Longest failover stall | Peak RSS, MiB | Uplink yield of its 90 s passes |
|---|---|---|---|
| 12 | 0.46 s | 820 | 0.982 |
| 3 | 5.7 s | 1,383 | 0.94 |

### One machine

`passvpn-bench run` also carries ten fleets on 32 cores, with each of 3,297 nodes a process. This run at `526a3e3` had 10 gateways, 560 s, the standard faults and 19,647 engineers.
It was valid, with no violation and no broken connection, and took 62 GB of memory and 51 GB of disk.

| Saturated downlinks | Uplink yield | Downlink yield | Longest failover stall | Command delay p99 | Peak RSS, MiB | Limit |
|---|---|---|---|---|---|---|
| 18 of 340 passes, 0.49 Gbit/s | 0.981 (1st percentile 0.971) | 0.978 (0.961) | 1.7 s | 0.78 s | 821 | The machine's cores |

It used `--downlink-share 0.05`, `--heap-mib 8192` and a tmpfs as `--spacecraft-data-dir`. The 38 spacecraft and stations with a saturated downlink were set to niceness 0; without that,
the downlinks lose up to a fifth. The workload was changed to fit the disk: each file was offered 30 s before its link needed it, and the queue limit was 150 MB. Unchanged, it needs an estimated 100 GB.

### Other cases

These gateways had 4 cores. Three of them carried one fleet with every downlink saturated, cut to 45 s: 340 Mbit/s each at 26 s/GB, with yields of 0.977 up and 0.97 down.

With one of three gateways down, each machine uses 2 to 2.5 of its 4 cores, 1.2 of them in the gateway, and moves about 0.85 Gbit/s each way.
The two need 35 MB/s each way between them, and these machines offer at most about 55. When a busy host withholds 0.2 to 1.4 cores from a gateway, that margin is lost:
three earlier runs of 560 s delivered only 52, 49 and 38 of about 64 GB, with a peak RSS of 587, 477 and 519 MiB. Two of them were monitored for this cause.
All three were stopped in their drain, so their promises are unchecked.

| Case | Uplink yield | Downlink yield | Notes |
|---|---|---|---|
| 3 gateways, one down; all 560 s with every downlink saturated, no other fault, at `526a3e3` | 0.982 (0.979) | 0.982 (0.979) | Valid; 0.94 Gbit/s at 19 s/GB; peak RSS 421 MiB; command delay p99 0.48 s |
| 3 gateways, one down and one limited to 650 Mbit/s; 84 s, four runs at `6f908b7` | 0.92 to 0.96 (0.29) | 0.61 to 0.71 (0.21) | Valid; peak RSS 479 to 561 MiB. [Uploads made during a pass are saved too slowly](downlink-overload.md#isolating-the-uplink) |
| 3 gateways, one down; 140 s, three runs | 0.979, 0.977, 0.979 | 0.974, 0.92, 0.975 | 18 s/GB; peak RSS 449 MiB. The second run has two of three slices, one of them not drained |
| The same on busy hosts (0.2 to 0.4 cores of steal time), four runs | 0.978, 0.979, 0.959, unchecked | 0.91, 0.97, 0.81, unchecked | The connection between the two gateways was the limit. The unchecked run delivered about half of the downlink |
| 3 sites 40, 60 and 80 ms apart, default settings; the whole standard workload with its faults | 0.979 | 0.97 | Save latency p99 0.78 s; no election without a fault. See also its [failover stall](#failover-stall) |
| Power loss of all 3 gateways, six times for 4.3 s in 280 s | 0.87 | 0.86 | No violation and no reset connection. Delivery resumed within 1.8 s of the restart |
| `mass-los --scale 10` in 168 s, on 12 gateways of 8 cores: 240 passes end within 0.4 s while a gateway is killed | 0.978 (0.90) | 0.958 (0.81) | Valid; no violation and no late frame. None of the 240 routes was listed 2 s later. Longest halt within 10 s of a gateway fault: 2.2 s |

### Plan changes

From the start of the command until the last node has the version. The loaded cluster has 3,000 spacecraft, 200 stations in a pass, and
8 gateways of 4 cores that are 50 to 80 % busy.

| Change | Cluster | Time |
|---|---|---|
| 250,000 new contacts | Loaded | 3.0 and 4.0 s |
| All 250,000 shifted | Loaded | 3.6 and 3.7 s |
| A rollback of that | Loaded | 2.5 and 2.3 s |
| All 250,000 replaced by others | Loaded | 4.1 and 3.8 s |
| One of them shifted | 12 gateways and 240 stations, idle, on 8 cores | 0.11 to 0.15 s |
| 30 simultaneous merges of 100 contacts, until the last command exits | The same | 2.0 to 2.2 s |

On the loaded cluster, `plan show` takes 2.7 to 2.8 s, and a `plan diff` that lists 250,000 contacts 5.3 to 5.6 s. Passes of 70 s that included
all six large commands had a mean uplink yield of 0.98.

### Idle cost and balance

| 3,000 spacecraft and 240 stations, on this many gateways | 3 | 12 | 45 |
|---|---|---|---|
| Idle CPU of the median gateway, in % of a core | 14 | 11 | 9.5 |
| Planned load of the busiest gateway over the mean (`go test ./internal/control -bench PassBalance`) | | 1.08 | 1.26 |
