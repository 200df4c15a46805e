# CPU time of replication

## Problem

With ten fleets on six gateways, each has 130 groups on one main loop. The question was whether that loop binds before the eight cores do. It does not:
in a profile of that run, all of replication took 12.4 % of a gateway's 4.0 cores, and its part of the main loop 0.27 cores.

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

## Uplink and stored bytes

Three gateways on one core each, sampled with `perf`; one run each.

| Load | s/GB | Replication and log | Larger parts |
|---|---|---|---|
| Six uplinks of 20 Mbit/s | 25 | 16 % | The Go scheduler's wakeups 35 %, the transport 19 % |
| Six downlinks of 100 Mbit/s into the inbox | 16 | 26 % | The transport 40 % |

The log's 19 % of a stored byte are its checksum (4.4), its copy into an aligned buffer (4.3), and the kernel (10). The first two each run at the speed of memory.
Direct I/O needs that copy, because records have no padding. So the targets of 12 and 6 s/GB cannot be reached in these packages.
