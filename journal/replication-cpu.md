# CPU time of replication

## Problem

With ten fleets on six gateways, each has 130 groups on one main loop. The question was whether that loop binds before the eight cores do. A profile suggested that it does not:
all of replication took 12.4 % of a gateway's 4.0 cores, and its part of the main loop 0.27 cores. [That was wrong](#the-main-loop-binds).

| Part | Share of the gateways' CPU time |
|---|---|
| Raft's input and output, on the main loop | 6.6 %, of which the library has about a quarter |
| Reads of bodies, mostly small ones after a change of leader or for a backfill | 3.1 % |
| Writes of the log: checksums, copies and system calls | 1.4 % |
| Checkpoints | 0.7 % |
| Of the first row: the [witness](local-witness.md), one `pwrite` for each acknowledged batch of a group | 0.16 %, so it was not mapped into memory |

## Changes

`BenchmarkManyGroups` runs three nodes with 130 groups in virtual time. Its times varied tenfold on the shared machine, so these are counts for one second of all three nodes, with the test's own allocations.

| | Messages, busy | Allocations, busy | Allocations, idle |
|---|---|---|---|
| Before | 24,030 | 1,280,000 | 178,000 |
| After "Send no empty append while a follower acknowledges" | 18,850 | 932,000 | 83,000 |

- Raft answers a heartbeat's response with an empty append whenever an entry is in flight, which in a busy shard is always. The response is now withheld from Raft while acknowledgements advance. That is the whole gain in messages.
- Each tick sorted the keys of three empty maps, and hashed the placement's names, for each group.
- Each flush scanned the queues of all groups for a peer, and each flush of a throttled node all groups' followers: 0.64 % in the profile. Both now follow changes.

Omitting a busy group's heartbeats would save 4,000 more messages. It was rejected on paper: a follower's longest silence would double, against a lease of 0.4 s.

## The main loop binds

In the next run the loop was busy for 87 to 95 % of the time on five gateways of six, and the data loops for 45 %. A profile counts neither stolen time nor waits.
In two execution traces of 2 s, the loop ran for about three fifths of its busy time, waited for a processor for a quarter, mostly after its own yields, and for locks for the rest.
It also encrypted and sent the messages of all loops. So each call between gateways waited for its turns, which took up to 45 ms.

| Part of the main loop's CPU time | Share | Change in "Take waits and sends off a busy main loop" |
|---|---|---|
| Raft and the log | 60 % | The changes above. A tick no longer flushes a follower that hears its leader |
| Sending | 20 % | A goroutine sends if the loop is 1 ms late. The loop still decides when, so a turn's messages share packets |
| Stations' messages | 5 % | None |
| The status of all groups, for each query of one | 2 % | It describes that group |

With four cores or more, the loop no longer yields. These changes were not timed: three gateways of several cores do not saturate on the reserved CPUs.

What remains costs by the entry, about 2,600 a second on each gateway, and so follows the number of shards. Fewer shards, or a Raft loop for each partition over one log, would be next.

## Uplink and stored bytes

Three gateways on one core each, sampled with `perf`; one run each.

| Load | s/GB | Replication and log | Larger parts |
|---|---|---|---|
| Six uplinks of 20 Mbit/s | 25 | 16 % | The Go scheduler's wakeups 35 %, the transport 19 % |
| Six downlinks of 100 Mbit/s into the inbox | 16 | 26 % | The transport 40 % |

The log's 19 % of a stored byte are its checksum (4.4), its copy into an aligned buffer (4.3), and the kernel (10). The first two each run at the speed of memory.
Direct I/O needs that copy, because records have no padding. So the targets of 12 and 6 s/GB cannot be reached in these packages.
