# Downlink: store every byte, or pass it through

## Problem

Every downlink byte was written on three gateways, although its client usually acknowledged it within a second, and the spacecraft still had it.
With all downlinks saturated, each gateway wrote 140 MB/s. Three gateways of 4 cores with one down reached a downlink yield of 0.58 to 0.75,
and a gateway that came back had to fetch gigabytes that no client needed any more.

## Design

There is one path. The leader keeps each received chunk in memory until the stream's saved offset passes it. That offset advances
either because the chunk was stored, or because the client's ACK was committed. The spacecraft cannot tell which, so it and the link are unchanged.
[docs/internals/custody.md](../docs/internals/custody.md#downlink-pass-through) says when a chunk is stored. The 1 s timeout also covers LOS, which needs no rule of its own.

- **True outcomes.** A client can now have bytes that no replica knows of. So the leader serves only below a committed read limit, the counterpart of the
  uplink's send limit, and events count up to it as in doubt. The spacecraft's reported length would need no command, but would put the whole rest of a file in doubt.
- **Rebuild and leader change.** A new edge accepts an ACK up to the read limit, and a new leader commits it without ever having had the bytes.
  A client that acknowledges bytes which it never got can break only its own stream.
- **An old disk on board.** The limit never exceeds the length that the spacecraft has reported, so a spacecraft that has lost served bytes contradicts its own report.

| Crossings of a downlink byte between gateways | Always stored | Passed through |
|---|---|---|
| The client's gateway leads the shard | 2 | 0 |
| It is a follower | 2 | 1 |
| It has no replica | 3 | 1 |
| Mean with 3 gateways; with one of them down; with 45 | 2; 1; 2.9 | 0.67; 0.5; 0.98 |

The last crossing stays: a device has one tunnel, but reads from many shards.

## Measurements

Three gateways had a virtual machine of 4 cores each, and the load ran on three of 8 cores. The workload is the standard one with every downlink saturated, compressed to 140 s, with
the spacecraft that have no pass merged into nine. Faults are therefore four times as dense, and passes last 40 to 135 s. Both sides are `31dea4c`, one with the first condition of `SaveData` made
always true. They ran alternately, with a new seed for each pair.

| | Standard faults: stored | Passed through | One gateway down: stored | Passed through |
|---|---|---|---|---|
| Downlink yield, mean | 0.751, 0.806, 0.835 | 0.944, 0.941, 0.920 | 0.936, 0.969, 0.975 | 0.974, 0.922, 0.975 |
| Downlink yield, worst | 0.60, 0.64, 0.55 | 0.86, 0.88, 0.83 | 0.69, 0.92, 0.96 | 0.94, 0.65, 0.96 |
| Uplink yield, mean | 0.933, 0.923, 0.950 | 0.967, 0.967, 0.950 | 0.977, 0.980, 0.978 | 0.979, 0.977, 0.979 |
| Longest halt, s | 17.8, 6.0, 8.6 | 2.5, 2.1, 9.0 | 1.7, 2.0, 1.4 | 8.8, 4.7, 2.2 |
| Gateway CPU, s | 391, 425, 436 | 372, 379, 368 | 329, 334, 336 | 294, 282, 302 |
| Gateway CPU, s/GB | 31.6, 32.0, 31.9 | 23.9, 24.5, 24.4 | 20.8, none, 20.6 | 18.0, none, 18.5 |
| Written on all gateways, GB | 44, 49, 50 | 12, 12, 15 | 39, 40, 40 | 6.1, 5.7, 5.4 |
| Peak RSS, MiB | 419, 420, 419 | 420, 420, 420 | 418, 420, 419 | 449, 419, 418 |

The uplink accounts for 2.3 GB on each disk. Not every run was clean:

- Stored runs 1 and 3 with faults, and one slice of passed-through run 2 with a gateway down, were stopped before the end of their drain, so their promises are unchecked.
  In that slice all downlinks slowed after 120 s, while those of another slice did not; the cause was not found. Both runs of that pair lack a third slice, whose machine was lost.
- Passed-through run 3 with faults had 15 wrongful refusals: two shards served nothing for 8 s after a kill, because of [a lagging follower](#refusals-behind-a-lagging-follower).
- In the halt of 8.8 s one client got nothing for about 15 s while the link kept storing its bytes. That fits the fault that `0d18676` fixed.

Pass-through is the default, and has no switch: what it saves is needed by everyone, and a slow client gets the old behaviour. The last commit that always stores is `5f0c49b`; `e851165` replaced it. Its costs:

- A new leader has up to 0.35 s of bytes sent again that the client already has, because ACKs are committed only every 250 ms.
- An event can count up to 2 MiB more as in doubt.
- A leader that fails within 1 s of LOS delays its unacknowledged bytes by a gap. Before, that window was about 0.2 s.

## Refusals behind a lagging follower

A leader commits with its faster follower, and nothing limits the lag of the other. When the leader is killed, the next one can commit only once that follower has caught up.
It announced itself only after its first commit, so after 5 s the gateways refused with `no_quorum`. In the run above, both shards resumed 0.3 s after the killed gateway
returned, and the third gateway installed a snapshot of one of them 2.4 s later.

To reproduce it, one gateway's disk was limited to 45 MiB/s, and another was killed at 20 s. In the run with a wait of 9 s, the new leader was elected within 2 s, with its follower 2,568 entries behind.
Since `42e6e45` an elected leader announces itself, and the 30 s timeout for a slow leader applies.

| Build | Longest wait for a shard's first commit, s | Rows refused with `no_quorum` |
|---|---|---|
| `0718183` | Not logged, not logged, 4.2 | 36, 7, 0 |
| `42e6e45` | 9.1, 0.1, 3.9, 0.9 | 0, 0, 0, 0 |

The lag varied, so only one of these runs exercised the fix. Unit tests cover it, 2,000 new simulator seeds passed, and a real loss of quorum is still refused after 5.0 s.
The stall was [bounded later](follower-lag.md). Not built: waiting whenever a majority of gateways is reachable, which would also delay a correct refusal when one of them has lost its disk.

## Repeated runs

The same workloads ran on two new sets of machines, A and B, whose hosts were busy. Steal time is the mean of the most affected gateway. The send queue is that of the
fullest connection between gateways. A slice without a check was stopped before the end of its drain; yields and halts cover only checked slices, none of which had a violation or a reset.
Builds marked * had extra logging.

| Workload, set | Build | Downlink GB in 130 s | Steal, cores | Time with a send queue over 2.5 MB | Slices checked | Uplink yield | Downlink yield: mean, worst | Longest halt, s |
|---|---|---|---|---|---|---|---|---|
| Faults 3, A | `0718183`* | 11.7 | 0.36 | 63 % | 2 | 0.963 | 0.78, 0.66 | 3.2 |
| Faults 3, A | `42e6e45`* | 11.1 | 0.47 | 60 % | 1 | 0.957 | 0.85, 0.78 | 4.4 |
| Faults 3, A | `31dea4c` | 12.8 | 0.12 | 61 % | 0 | | | |
| Faults 3, A | `42e6e45` | 13.9 | 0.14 | 16 % | 0 | | | |
| Faults 3, A | `31dea4c` | 13.1 | 0.46 | 50 % | 0 | | | |
| Faults 3, A | `42e6e45` | 13.5 | 0.12 | 44 % | 3 | 0.963 | 0.92, 0.81 | 5.4 |
| One down 2, A | `0718183`* | 13.1 | 0.36 | 66 % | 3 | 0.978 | 0.91, 0.67 | 3.8 |
| One down 1, A | `42e6e45`* | 14.5 | 0.24 | 26 % | 3 | 0.979 | 0.97, 0.94 | 1.3 |
| One down 1, B | `42e6e45`* | 7.8 | 0.41 | 99 % | 0 | | | |
| One down 2, B | `42e6e45`* | 11.1 | 0.27 | 89 % | 3 | 0.959 | 0.81, 0.47 | 4.4 |
| One down 2, B | `31dea4c` | 13.5 | 0.16 | 70 % | 0 | | | |

- **The slow runs had a full connection between gateways.** With one down, commits then took 0.1 to 0.5 s instead of 0.02 s. Chunks timed out and were stored, over the same connection,
  and downloads were paused. Both logged runs of workload 2 recovered when the steal time fell. The run of 7.8 GB was still storing half of its bytes after it had fallen to 0.1 cores,
  so storing may sustain itself ([the causes were found later](downlink-overload.md)). Its uplinks delivered 96 % of the bytes of the good run.
- **Not explained:** one uplink pass of 0.69 in the run with a downlink yield of 0.81. The slow slice of the first measurements is also still open: there another slice kept its rate, and here all slowed together.
- **The builds cannot be ranked,** because steal time and logging differed between the runs.
- **The halt of 8.8 s did not recur** in a checked slice. In the unchecked run of 7.8 GB, one read waited 6.1 s.
- **Refusals.** With faults, the newer builds gave `no_quorum` only at the end of the partition, as they should. The first run of `31dea4c` also did after the wipe.

## What failed

- **The first version (`e851165`) could stay in the storing state.** A chunk left the buffer when it was queued for the log. After one slow commit the client
  had to wait for that queue, so its later chunks timed out too. One run with a gateway down fell to a yield of 0.63 and 520 MiB. Queued chunks now stay
  readable, and are dropped once acknowledged (`a5e0907`).
- **They were dropped too late.** That happened only when the bulk window opened. While commits took 0.5 s, 110 MB counted as waiting, which paused downloads.
  With the drop at the ACK's commit (`31dea4c`), the longest halt of the same workload was 2.5 s instead of 5.1 s (one run each).
- **Wrong guesses.** [storage-speed.md](storage-speed.md) had expected a third less CPU and no gain in yield. The saving is a tenth to a quarter: most CPU goes to the stations' connections, the tunnel
  and wakeups, which remain. The gain is in yield after faults, when a replica has less to catch up with.
- **A spacecraft that went silent.** In one run's drain a spacecraft sent nothing for 30 s, after passes in which little was acknowledged. Lost pieces were
  inserted into a sorted slice; in a test, 160,000 of them took 17 s, and take 0.17 s in a heap (`6c0dec5`). That this caused the silence is inferred, not traced.

Not built: pass-through for the HTTP API, whose readers acknowledge only what they have written to disk.

## Checks

With everything on one machine of 8 cores, one run each, no promise was broken:

| Workload | Downlink yield: mean, worst |
|---|---|
| The full standard workload; save latency p99 was 0.29 s on this machine | 0.964, 0.952 |
| `gateway-disk-faults` | 0.971, 0.967 |
| `link-fast`, cut to 40 s | 0.946 |
| `gateway-faults` and `spacecraft-faults`, with a third of the clients reading at 4 to 28 Mbit/s | Not comparable: paced bytes are not scored. Peak RSS 420 MiB |

In 3,300 new simulator seeds at `31dea4c`, three quarters of the downlink bytes were passed through, and no check failed. In the last 3,000 of them, 76 connections were rebuilt with
the client ahead of the leader. Each of these mutations fails some of 120 seeds:

| Mutation | Failed seeds |
|---|---|
| Events count only saved bytes as in doubt | 1 |
| Buffered bytes are reported durable | 4 |
| No timeout for storing | 8 |
