# Figures of earlier builds

This was the performance page until [the final measurements](final-measurements.md) replaced it. Its figures are from builds between 0.1 and 0.4.

Figures come from what clients, payloads and the radio observed in a [benchmark run](../docs/internals/benchmark.md) of real processes, through WireGuard
and TCP. Unless stated, all nodes and clients of a run shared one virtual machine with 8 AMD EPYC cores. Each run had its own, and their speeds differ by up to two times.
Framing caps yield near 0.987. A list of numbers gives every run.

## The field and standard workloads

Both have 560 s of 300 spacecraft, 24 stations and 2,000 engineers, with 1 % radio loss, a saturated downlink in a quarter of the passes, and ten faults.
The field workload adds a real ground network, with outages of up to a whole pass. Each ran once, with the seeds 9321 (field) and 8202, `--live-commands`, `--heap-mib 4096` and a tmpfs as `--spacecraft-data-dir`.
Neither had recorders. Each had about 16 of a machine's 32 cores, and shared its one disk with other jobs. Misses are bold.
With a recorder at each site, the field workload (seed 9322) also keeps every promise, at an uplink yield of 0.984, and 0.980 in the worst pass.

| Figure | Field | Target | Standard | Target |
|---|---|---|---|---|
| Uplink yield, mean | 0.984 | 0.98 | **0.977** | 0.98 |
| Uplink yield, worst | 0.981 | 0.97 | **0.73** | 0.975 |
| Downlink yield, mean | 0.969 | 0.94 | 0.986 | 0.975 |
| Downlink yield, worst | 0.920 | 0.88 | 0.984 | 0.965 |
| Command delay p99, s | **0.46** | 0.15 | **52** | 0.3 |
| Live command delay p99, s | 0.20 | 0.4 | 0.09 | 0.15 |
| Uplink idle at a gateway fault, s | 0 | 0.1 | **0.14** | 0.1 |
| Failover stall, s | 2.1 | 2.7 | 0.65 | 1.0 |
| Save latency p99, s | 0.17 | 0.02 above its round trips | 0.011 | 0.02 |
| Gateway RSS, MiB, [without a tight limit](../docs/scaling.md#memory) | 1,475 | | 1,259 | |
| Gateway CPU, s/GB | 73 | | 24 | |
| Handover stall, s | 0 | 0.1 | 0 | 0.1 |
| Late forwarding, s | 0 | 0.25 | 0 | 0.25 |
| Violations; connection resets | 0; 0 | 0; 0 | 0; 0 | 0; 0 |

- A command that is saved while its station is paused or cut off waits for it to reconnect, which takes three round trips.
- In the standard workload, one spacecraft that the ground has never heard begins its first pass without a backhaul. That pass carries nothing [until the backhaul returns](../docs/internals/staging.md#what-is-staged).
- A long failover stall is usually a download behind the geostationary backhaul. The uplink does not stop meanwhile.

## Imaging

`passvpn-bench generate imaging --recorder-faults=false` with the seeds 9201, 9202 and 9203, each on 10 cores and a tmpfs. All three kept every promise. Misses are bold.

| Figure | Measured | Target |
|---|---|---|
| Radio yield | 0.970, 0.969, 0.964 | 0.95 |
| Backhaul utilization | 0.995, 0.996, 0.996 | 0.9 |
| Expedited file delay p99, s | 2.2, 2.3, 1.8 | 2, plus 1.5 times the transmission |
| File age p90, s | 124, 124, 127 | |
| Uplink yield, in passes of 10 to 20 s | 0.967, 0.967, 0.957 | |

With `--bucket` the radio yield is 0.960, and was **0.923** and **0.937** on an overloaded host. With every recorder fault it is 0.905, and nothing is lost. Release 0.3 has 0.28.

Each pass below ran once, with a recorder, files that were written beforehand, and 1 % loss. `journal/gigabit-passes.md` has the method, and HDTN's.

| One pass | Radio yield | Target |
|---|---|---|
| 50 Mbit/s for 60 s, behind 20 Mbit/s; without a backhaul | 0.985; 0.987 | 0.97 |
| 1.6 Gbit/s for 20 s, with the spacecraft on one core and in 482 MiB | 0.960 | 0.95 |
| 5 Gbit/s for 10 s, with 2.7 cores and 924 MiB on board | **0.910** | 0.95 |
| 20 Mbit/s at 30 % loss, with a saturated 9.6 kbit/s up, in virtual time and without a recorder; in fades of 3 frames. Means of 8 seeds | 0.92; **0.77** | 0.9 |

The remaining figures on this page, except those of [small writes](#small-writes), [JetStream](#beside-jetstream) and [overload](#overload), are those of release 0.2 and earlier.

Three builds ran the first 120 s, with one gateway killed. Each of three machines ran all three, in another order and with another seed.

| | `104aaf5` | `90501a9` | With staging |
|---|---|---|---|
| Field, uplink yield | 0.68, 0.59, 0.65 | 0.67, 0.69, 0.66 | 0.984, 0.984, 0.984 |
| Field, downlink yield | 0.06, 0.05, 0.04 | 0.06, 0.05, 0.04 | 0.964, 0.964, 0.964 |
| Field, violations | 10, 104, 36 | 11, 13, 10 | 0, 0, 0 |
| Standard, uplink yield | 0.977, 0.977, 0.976 | 0.980, 0.980, 0.981 | 0.984, 0.983, 0.983 |
| Standard, downlink yield | 0.971, 0.967, 0.904 | 0.976, 0.975, 0.978 | 0.980, 0.979, 0.980 |
| Standard, gateway CPU in s/GB | 83, 83, 94 | 42, 47, 40 | 41, 45, 46 |

## Ground networks

One pass of 60 s, saturated at 2 Mbit/s up and 50 Mbit/s down, with 1 % radio loss. Cells give uplink / downlink yield, each the median of three seeds.
A waiting command arrived 0.02 to 0.05 s after AOS on every path. The peer is Linux TCP in wireguard-go, end to end through the same backhaul and radio, with 64 MiB buffers.

| Path: round trip, loss | passvpn | Cubic, 1 connection | Cubic, 6 | BBR, 1 | BBR, 6 |
|---|---|---|---|---|---|
| Backhaul 60 ms | 0.987 / 0.985 | 0.90 / 0.03 | 0.86 / 0.18 | 0.72 / 0.86 | 0.45 / 0.89 |
| Backhaul 300 ms, 2 % | 0.981 / 0.982 | 0.15 / 0.01 | 0.72 / 0.04 | 0.65 / 0.67 | 0.40 / 0.77 |
| The same, in bursts of 8 packets | 0.984 / 0.981 | | | | |
| Backhaul 600 ms, 0.5 % | 0.979 / 0.979 | 0.26 / 0.01 | 0.84 / 0.07 | 0.65 / 0.66 | 0.45 / 0.67 |
| Backhaul of 20 Mbit/s | 0.984 / 0.946 | 0.83 / 0.07 | 0.81 / 0.40 | 0.71 / 0.86 | 0.66 / 0.89 |
| Backhaul of 4 Mbit/s | 0.984 / 0.889 | 0.79 / 0.32 | 0.87 / 0.82 | 0.85 / 0.84 | 0.89 / 0.80 |
| Engineer 80 ms, 0.5 % | 0.984 / 0.985 | 0.43 / 0.02 | 0.89 / 0.09 | 0.66 / 0.84 | 0.37 / 0.86 |
| Engineer 250 ms, 1 % | 0.981 / 0.987 | 0.27 / 0.01 | 0.85 / 0.05 | 0.74 / 0.17 | 0.43 / 0.75 |
| Gateways 75 to 150 ms apart, 0.1 %, each killed in turn; 120 s of files | 0.984 / 0.968 | | | | |

One `pull` over HTTPS carries 47 Mbit/s at 80 ms and 0.5 %, and 37 at 250 ms and 1 % (one run each).

HDTN ran with LTP over the radio and a store-and-forward node at the station, without encryption or replication. Here the downlink's capacity includes the outage.

| Backhaul | passvpn | HDTN |
|---|---|---|
| No outage | 0.982 / 0.985 | 0.984 / 0.985 |
| Out for 20 s | 0.980 / 0.66 | 0.984 / 0.987 |
| Out for the whole pass | 0.986 / 0 | 0.984 / 0.983 |

HDTN's station takes the only copy of downlink data. passvpn keeps it on board for a later pass, unless the site has [a recorder](#imaging). `journal/peers.md` has both peers' settings.

## One link

120 s, saturated both ways, with 2 Mbit/s up.

| Link | Uplink yield | Downlink yield |
|---|---|---|
| 120 ms, 1 % loss (`link-120ms`) | 0.978, 0.985, 0.980 | 0.984, 0.986, 0.984 |
| 300 ms, 10 % loss (`link-300ms`) | 0.971, 0.964, 0.976 | 0.973, 0.978, 0.971 |
| 1.2 Gbit/s down (`link-fast`) | 0.959, 0.940, 0.944 | 0.896, 0.761, 0.837 |
| 1.2 Gbit/s down and 32 kbit/s up, link code in virtual time (`BenchmarkExtremeLinks`) | 0.917 | 0.956 |
| 25 % loss and 64 kbit/s up, the same | 0.935 | 0.971 |

1.2 Gbit/s is not stable with all nodes on 8 cores, and takes 670 MiB on a gateway. In the first 45 s it yields 0.943, 0.949 and 0.945, where `90501a9` yields 0.958, 0.959 and 0.955.
One download behind a backhaul of 180 ms and 0.05 % loss yields 0.93 to 0.95, on 8 cores of a faster machine. These rates need `net.core.rmem_max` of 4 MiB; Linux's default carries 0.70 to 0.85 Gbit/s.

A station with three passes of 50 Mbit/s and full spools takes 0.13 cores and 695 MiB. Each of its spacecraft takes 0.16 cores and 75 MiB.

The echo of a keystroke beside a saturated uplink, at a 120 ms round trip, has a p99 of 200, 255 and 205 ms (`go test ./test -run '^$' -bench Keystroke -benchtime 200x`, on a busy machine).

## Short and unusual passes

`short-passes` gives each link passes of 30, 15, 15 and 60 s, with both directions saturated. Unless a row says otherwise, the link has 2 Mbit/s up,
a 120 ms round trip and 1 % loss. Cells are the means of three runs. At 9.6 kbit/s, one fade of a few frames takes seconds.

| Link or traffic | Uplink | Downlink |
|---|---|---|
| Files | 0.979 | 0.976 |
| Streams of about 600 bytes, 96 kbit/s | 0.907 | 0.925 |
| Paced streams beside files, 256 kbit/s | 0.948 | 0.963 |
| 9.6 kbit/s up, 2 Mbit/s down | 0.876 | 0.909 |
| 64 kbit/s up, 20 Mbit/s down | 0.970 | 0.966 |
| 256 kbit/s up, 50 Mbit/s down | 0.972 | 0.972 |
| 20 Mbit/s up | 0.983 | 0.977 |
| 660 ms round trip | 0.979 | 0.938 |
| 300 ms round trip, 10 % loss | 0.974 | 0.945 |

A segment that LOS cuts is useless, and a new stream costs 13 to 50 bytes of uplink.

## Gateways

These ran on a machine of 32 cores, except `ingest`. Misses are bold.

| Load | Measured | Target |
|---|---|---|
| 20 saturated passes: CPU of all gateways in the steady state; with the cluster's start | 8.5 to 9.1 s/GB; **10.9 to 11.7** | 10 |
| The same on the field network | 10.7 to 11.2 s/GB; **14.6 to 15.3** | 14 |
| About 15 passes of `file` traffic, with the cluster's start | **16.6 to 19.0 s/GB** | 13 |
| `ingest`, three replicas on one disk | 346, 508 MB/s; a command beside it is saved in 40, 31 ms at p99 | |
| New streams of 200 bytes a second by TCP; with 30,000 queued | 31,800; 26,000 | 20,000 |
| The same by the API | **14,700; 14,900** | 20,000 |
| One gateway without the edge, from 2 to 8 cores: writes; new streams | **2.9; 2.3 times** | 3.2 |
| One customer's flood of writes, streams, datagrams, reads or expiries: others' uplink; slowest save; slowest command | **0.968** or more; **0.083 s; 0.40 s** | 0.97; 0.05; 0.3 |

The methods and limits are in the journal: CPU (`journal/transport-wakeups.md`), files (`journal/direct-downlink.md`), rates (`journal/end-to-end-rates.md`), cores (`journal/data-loops.md`) and floods (`journal/small-writes.md`).

### Overload

`passvpn-bench generate overload`, with `--gateway-cpus` giving each of three gateways one core of a busy machine of 32, and `--heap-mib 4096`. This is one run, and it kept all promises. Misses are bold.

| Offered writes a second | Saved | Of the peak (target 0.9) | Longest wait for an answer, s (target 2) | Command p99 of the light customers, s |
|---|---|---|---|---|
| 20,000 | 20,000 | | 0.1 | 0.03 |
| 40,000 | 44,000 | 1 | **2.6** | 0.5 |
| 80,000 | 55,000 | 1 | 1.3 | 3.3 |
| 80,000, with one gateway killed | 42,000 | **0.77**, on two thirds of the cores | 0.7 | 2.9 |
| 80,000, while it returns | 49,000 | 0.90 | 0.6 | 2.1 |
| 2,400 afterwards | The backlog | | 0.6 | 0.5 |

Waits in the 10 s after the kill and the restart are not scored. No light customer was refused, load caused no election, and the uplink yield was 0.98. The backlog was gone 3 s after the load fell.
Commands then took up to 0.6 s while the returned gateway got its shards and devices back, so latency was normal only after **15 s**; the target is 10 s.

### Small writes

These are for three gateways of one core each, with CPU time summed over them. Other work loaded the machine, which raised costs by up to 1.8 times.
Only the fleet's run was drained, and it kept all promises. The journal (`journal/write-ticks.md`) has the method.

| Load | Measured | Target |
|---|---|---|
| A write of 100 bytes, at 10,000 a second | **107, 103, 103 µs**; 162, 162, 159 when the gateways share 8 cores | 50 |
| 40,000 such writes a second | 2.5 cores, at a save p99 of **0.6 to 1.6 s** and with some refusals | 80,000 at 0.1 s |
| 120 s of [one fleet](../docs/scaling.md#measured), on the field network | **2.4 cores**, and 1.7 while one gateway is killed | 1.3 |
| Its uplink and downlink yields; its failover stall, in which the survivors were overloaded | 0.981, **0.887**; **12 s** | 0.98, 0.94 |
| Ten uplinks of 80 Mbit/s, on the field network | **20 s/GB** | 12 |

### Beside JetStream

`ingest`, with pushes of 80 MB, alternated with NATS JetStream 2.15.3 on 8 cores and one disk of that machine. JetStream had three fsynced replicas, messages of 256 KiB, and neither TLS nor a tunnel.

| | passvpn | JetStream |
|---|---|---|
| Saved MB/s | 258, 281, 293 | 171, 180, 217 |
| CPU of the three servers, s/GB | 16.5, 16.6, 15.9 | 24.5, 23.8, 22.2 |
| p99 of a small write meanwhile, ms | 44, 48, 34 | 433, 320, 277 |

### Failover stall

After SIGKILL of a gateway, the longest halt of any stream's ACKs is 0.22 s (`leader-kills`, six kills). A killed process closes its connections, which starts the election at once.
A pause or a partition takes about 0.5 s longer to detect.

## Updates

One spacecraft of a local cluster on 8 cores, with an uplink of 2 Mbit/s. `passvpn-spacecraft` has 21 MB for amd64, or 7.1 MB compressed, and `passvpn` 35 MB.
The pause is the longest echo of a byte on an open connection, which otherwise takes 0.07 s.

| Update | Uplink, kB | Pause, s |
|---|---|---|
| From `passvpn` to `passvpn-spacecraft` | 2,051 | 1.09; with 500 MB saved on board, 1.01 |
| About 400 changed lines in 37 files | 861 | 1.00 |
| One statement | 38 | 0.99, 0.96, 1.01 |
| The configuration | 2.0 | 0.98, 0.99 |
| A script that exits at once, and is rolled back | 1.0 | 0.62 |

## A long gap

Four ssh sessions, scp and three curl transfers survived a real-time gap of 150 minutes, in which each gateway, a station and the spacecraft were killed once.

Memory against backlog and recovery times were measured only with the first release (`journal/first-release-figures.md`).
