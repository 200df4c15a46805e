# Downlink overload

## Problem

With one of three 4-core gateways down and every downlink saturated, runs on busy hosts [delivered as little as half](downlink-pass-through.md#repeated-runs), and a gateway reached 587 MiB.
Storing was suspected of sustaining the overload. That was the smaller of two causes.

## Causes

A temporary log gave each gateway's rates and commit times every 3 s.

- **Repeated reads.** Each late download asked its leader for up to 2 MiB. About 50 such replies overflowed the send queue of 32 MiB, each loss made the caller repeat all of its calls,
  and those replies kept the queue full. Leaders then served 300 to 480 MB/s while the edges got 40, even 30 s after the CPU had come back. The first logs showed this, but it was taken for a flaw of the counter.
- **Storing.** A chunk that timed out crossed the same connection again. The one pause for all streams also stopped those whose clients kept up, and ended so late that the connection went idle.
- **The uplink** idled when a commit outlasted the 600 ms of released bytes, when the loop ran late, or when an upload was saved more slowly than the radio sent it.

[docs/internals/custody.md](../docs/internals/custody.md#overload) has the resulting rules. A wrong guess: that the edge discarded reads at its memory limit. It discarded none.

## Changes

| Commit | Change |
|---|---|
| `0cfd40d` | A failed gateway's shards are spread after 60 s. In three of four runs with a kill under load, one survivor had led all of them. Tested in virtual time only |
| `2dcd167` | A quarter of the live heap is left for garbage, instead of half. Its cost in CPU with a large live heap was not measured |
| `37eba8a` | Under congestion: wait 3 s before storing, pause only late streams, and release further ahead |
| `5962fcf`, `5b1e1cb` | The radio's queue deepens faster; uploads have their own bulk window. Not measured apart |
| `bb073bb` | The read window |
| `b1f2367` | Pause all at 80 MiB instead of 96, and drop frames at 104 MiB |

## Measurements

Three gateways had a virtual machine of 4 cores each, with the third down, and the load ran on three of 8 cores. The workload is the standard one with every downlink saturated, compressed to 84 s,
so uploads are still being saved during their pass. Yields are the range over the three slices. No checked run broke a promise or reset a connection.
**The hosts varied as much as some of the builds.** Without any imposed limit, `37eba8a` had 0.977 up and 0.97 down. Three minutes later the connection between the gateways
was slow from the start, and the old build had 0.91 to 0.98 up and 0.64 down.

One gateway limited to 650 Mbit/s throughout, one run each:

| Build | Downlink GB in 80 s | Downlink yield | Uplink yield | Peak RSS, MiB | Repeats of all calls, on one gateway |
|---|---|---|---|---|---|
| Before; stopped in the drain, and one load machine was slow | 3.7 | | | 641 | |
| `5b1e1cb` | 4.1 | 0.37 to 0.49 | 0.80 to 0.975 | 526 | 785 |
| `bb073bb` | 6.8 | 0.72 to 0.79 | 0.92 to 0.979 | 608 | 1 in the first minute |
| `b1f2367` (chosen) | 5.5 | 0.61 to 0.64 | 0.91 to 0.974 | 491 | Not read |

The last step probably costs downlink, because dropped frames cross the limited network again. It was kept for the bound on memory.

A real-time process took 55 % of every gateway core from 20 to 50 s. The first three builds alternated:

| Build | Downlink yield | Uplink yield | Peak RSS, MiB |
|---|---|---|---|
| Before | 0.84 to 0.85; 0.84 to 0.89; 0.61 to 0.66 | 0.964 to 0.968; 0.973 to 0.976; 0.92 to 0.95 | 526, 527, 501 |
| Only the wait and the pauses of `37eba8a` | 0.92 to 0.93 | 0.969 to 0.974 | 528 |
| `37eba8a` | 0.81 to 0.93; 0.84 to 0.85; 0.89 to 0.90 | 0.971 to 0.979; 0.964 to 0.966; 0.967 to 0.970 | 481, 472, 458 |
| `5b1e1cb`; repeated reads, stopped in the drain | 4.9 GB in 80 s | | 503 |
| `b1f2367` | 0.71 to 0.76; 0.76 to 0.78 (6.7 and 6.9 GB) | 0.93 to 0.976; 0.963 to 0.974 | 428, 429 |

In the last two runs, commits took 0.1 s instead of 0.015 s before the CPU was taken, and one direction between the gateways stayed slow afterwards, with no repeated reads and little storing.
That points to the machines' network. No older build ran beside them, so a regression with a short CPU is not excluded.

### Without a limit

There is no regression. `57b2bf2` and `6f908b7` alternated on the same machines. From here on, yields are means of all 34 passes, with the worst pass in brackets,
and every run was valid, with no violation and no reset connection.

| Build | Uplink yield | Downlink yield | Gateway CPU, s | Peak RSS, MiB |
|---|---|---|---|---|
| `57b2bf2` | 0.976, 0.976, 0.977 | 0.969, 0.970, 0.970 | 196, 188, 191 | 417 |
| `6f908b7` | 0.976, 0.976, 0.976 | 0.970, 0.970, 0.970 | 189, 193, 194 | 418 |
| `526a3e3`, all 560 s, once | 0.982 (0.979) | 0.982 (0.979) | 1,216 for 65.6 GB | 421 |

## Isolating the uplink

The uplink lost up to 1.5 points when only the CPU was short. On a slow connection between gateways it loses more, because uploads are saved more slowly than the radio sends them. Three changes were tried:

- **Connection** (`7055b8d`). Large replies get a third connection between gateways, so that an upload's calls and Raft appends do not queue behind up to 8 MiB of read replies.
- **Window** (`c6ac101`). Uploads to a spacecraft in a pass, with under 5 s of saved backlog, get their own bulk window instead of taking turns with hundreds of others.
- **Credit** (not committed). Those uploads may use 16 MiB beyond a leader's 48 MiB of credit, past which a stream's window is 64 KiB.

One gateway was limited to 650 Mbit/s. The builds were interleaved on two sets of machines; the runs with all three changes came last.

| Build | Uplink yield of each run | Mean | Downlink yield | Peak RSS, MiB |
|---|---|---|---|---|
| `6f908b7` (chosen) | 0.932 (0.54), 0.925 (0.29), 0.960 (0.84), 0.937 (0.39) | 0.939 | 0.61 to 0.71 | 479 to 561 |
| Connection | 0.967 (0.94), 0.946 (0.42), 0.929 (0.37) | 0.948 | 0.59 to 0.79 | 465 to 499 |
| Window | 0.966 (0.83), 0.932 (0.74) | 0.949 | 0.62 to 0.75 | 497 to 507 |
| Connection and window | 0.965 (0.90), 0.965 (0.92), 0.928 (0.59), 0.967 (0.84) | 0.956 | 0.65 to 0.81 | 459 to 527 |
| All three | 0.962 (0.86), 0.949 (0.76), 0.965 (0.89) | 0.959 | 0.69 to 0.73 | 473 to 509 |

Without the limit, one run each, the connection alone gave 0.976 up and 0.964 down, and with the window 0.976 and 0.971.

A wrong guess: that the third connection would suffice. Its first run suggested so, but the next two each had a pass near 0.4.
The changes probably gain about 2 points together. `441aab2` removed them all the same: the ranges overlap, nothing is gained without the limit,
and failover, which a further connection could affect, was not measured with them.

## What remains

The uplink is not independent of a downlink that overloads a gateway's network, if the uploads are made during their pass. Such a gateway can also exceed 512 MiB.
Uploads still share a shard's log and its connection with stored downloads, and all connections share the limited interface. Which of these matters more was not determined.

## Windows sized by queueing delay: built, and removed

With one gateway dead, 150 Mbit/s between the other two, and 12 saturated downlinks, a command took 1.7 to 3.1 s to save at p99 (two runs on an idle machine). The fixed windows put downloads ahead of it.
`a1fde8e` shrank the read window and the log's bulk window while their bytes waited for over 50 ms. Five runs of seven then gave 0.4 to 0.9 s. In the other two, saves took up to 10 and 12 s;
in the one examined, one gateway's shards stalled for 5 s at a time. Downlink yield was 0.73 to 0.92, against 0.88 to 0.94. Uplink yield was 0.975 or more either way.
The cause of the stalls was not found, so `bf064ac` removed it. It was [found later](credit.md#a-slow-path), in the connection's send queue.
