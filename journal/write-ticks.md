# Small writes: one batch for each tick

## Problem

A write of 100 bytes cost three gateways of one core 200 µs (320 µs on more cores) and 213 allocations, where ciphers, system calls and fsync need about 8.
[Earlier batching](small-writes.md) was for one customer and one shard. With 100 customers and 26 shards, a call carried 1.0 write and a Raft entry 1.8,
and any prompt command flushed the entries of every shard. An entry costs about 130 µs on three replicas, whatever its size.

## Method

10,000 or 50,000 TCP streams of 100 customers each write 100 bytes once a second, to 300 spacecraft without a pass. Three gateways are pinned to one core each, on loopback.
Costs are µs of CPU for each write, summed over the gateways, from 4.5 s of `perf record`. They include an idle cluster's 0.09 cores.
Other work loaded the other cores. Runs of one commit differ by up to 20 %, and a row is one run unless it says otherwise.

## Two designs

| Design | 10,000 a second | 50,000 a second |
|---|---|---|
| **A. Ticks.** Busy gateways hold small writes until a common 40 ms tick. Each then makes one call to each shard, which logs one entry | 84 | 39 |
| **B. An ingest log for each gateway.** A tick's writes to all shards are one entry of one group, and are acknowledged from there. A shard gets a stream's bytes after eight writes | 77 | 33 |

These two rows are the processes' CPU time over 20 and 30 s. B is `3011dd9d`, which `9a164b41` removes. It has only the steady state: nothing replays its log, and it does not fence a device that moves.
So its figures are a lower bound, and they are 8 to 16 % below A's. The edge, the wake-ups and the idle cost are the same in both, and the shards still have to index the bytes.
B would be a second store of saved bytes, which every status, cancellation, expiry and failover would have to consult. A stayed. It changes when a write is sent, and not what makes it saved.

## Changes, each on top of the last

| Commit | Change | By itself |
|---|---|---|
| `b1fd130a` | Ticks; calls shared by customers; a prompt command flushes only its shard; no closure or loop timer for each write | 203 to 83 at 10,000 a second. Raft and fsync: 71 to 11 |
| `8d5b0932` | A merge waits for 16 extents, and takes their bytes from the leader's memory | Merging: 7.0 (at 60,000) to 1.9 at 50,000 |
| `8d5b0932` | A write that only extends a backlog skips the indexes, and a writer keeps its own watches | Applying: 7.5 (at 60,000) to 5.3 at 50,000; 12.7 to 9.4 at 10,000 |
| `ab67d89f` | A leader waits for the tick's writes from its farthest peer | Between gateways 15 ms apart, a shard had logged two entries for each tick. Not timed alone |
| `ab67d89f` | A checkpoint pauses between groups; fewer buffers are allocated | Within the noise |
| `f430c06b` | A busy shard's next entry carries its commit index | 33.3 to 31.4, and 44 to 39 allocations (`BenchmarkSmallWrites` on one core, without the edge; three and two runs) |

## Results

All of these runs were stopped before the drain, so their histories are unchecked. The first row is from before the edge paced its reads, and before `f430c06b`. With [the edge's later changes](edge-loop.md), it is 67 µs.

| Load, on three gateways of one core | Before | After | Target |
|---|---|---|---|
| 10,000 writes a second | 200 µs (one run) | 77 to 88 µs (three runs): the edge 26 and its wake-ups about 5, idle 9 | 50 |
| 50,000 a second | Not run | 36 to 46 µs. A command's save p99 over 10 s: 0.004 to 0.6 s | |
| 80,000 a second, in 20,000 streams | Not run | All saved, on 2.7 cores, at 33 µs. Save p99 **0.9 to 1.0 s**, with some refusals | 0.1 s |
| One fleet, seconds 60 to 90, on the field network | 5.1 cores when unpinned; P3 broken when pinned | 1.64 to 1.78 cores | 1.3 |
| Ten uplinks of 80 Mbit/s, on the field network, for each GB saved | 15.8 s | 14.9 s | 12 |

Of the fleet's 1.73 cores, the node transport takes 0.34, the edge 0.38 and WireGuard's cipher 0.12, mostly for 110 MB/s of downloads. Raft and the log take 0.25, and applying and handling commands 0.18.

The uplink's path was profiled and not changed. Of 13.9 s/GB, ciphers take 3.7, copying and zeroing 2.9, system calls 2.4 and checksums 0.6. Only the hop to the station carries sealed
bodies, and its packets would still need their authentication, so skipping the cipher there would save an estimated 0.2 s/GB. Pooled buffers would save the 0.8 s of zeroing,
but a received message has many owners and no release. The earlier figure of 26 s/GB came from another workload.

The first bytes of a stream, FINs, answers and expedited writes are never held, so a command's save p99 at 10,000 writes a second fell from 75 ms to 2 to 20.
The price is that a later small write is acknowledged up to 40 ms later on a busy gateway. A gateway counts different streams, not writes, so that one client that waits for each ACK is never held.

An append that would wait at its leader, for earlier bytes or for the history, would now delay other customers' replies. It is sent back, and repeated in a call of its own.

## What failed

- **Prefetching.** A stream that writes once a second is in no cache, and a map lookup takes 0.7 µs. Loading an entry's streams in short loops first moved the time
  into those loops: 6.9 against 7.3 µs for handling and applying. It was not committed. [A later attempt](write-cost.md) without built-in maps worked.
- **Huge pages,** requested for the heap with `madvise`, gave 5 % at 10,000 a second (two runs each, within the noise), and 10 to 20 % at 50,000, with half the p99.
  Go has no call for it. The experiment allocated and freed 4 GiB to mark the addresses, which a host without overcommit refuses. Setting the kernel's mode to `always` should do the same.
- **Deferring every commit index** that covers only small payloads, busy or not, changed the random draws of `TestRebuildOfManyGroupsWastesLittleOfASlowPath`, which then failed.
  With a slow disk, that rebuild sends 123 to 128 % of its backlog in twelve other seeds, with or without the change, and the limit is 125 %. The waste was [the answers to its queries](bugs/storage-7.md).
- **Pooling requests** was not tried. A local call shares its request with the leader, and a repeat can be queued behind the reply.
- I expected the per-entry cost to be the whole problem. Once it was gone, merges were a quarter of the cost below the edge: entries of 15 KiB had made each read of 100 bytes dearer.

## What remains

Outside the kernel, no function is above a twentieth of the profile. The cost is cache misses, in every layer, and wake-ups. Three gateways in one process on one core take 31 µs below the edge, and three processes with their stations about 50.
Most allocations are etcd's Raft messages, so they follow the entries and not the writes.
At 50,000 streams the heap is 400 MB, and each collection takes 0.3 to 0.45 s of the only core. That sets the p99: 0.3 to 0.6 s in those seconds, and under 0.03 s in most others.

An idle gateway with 24 stations takes 0.03 cores, for 930 wake-ups a second. Nothing was changed there.

## Safety

`TestHeldWritesAreDeliveredOnceAfterFaultsInAnyOrder` moves a device, cuts the leader's power and erases a disk, in each of the six orders and 1 ms to 3 s apart, under 120 streams with held writes.
It passed 600 seeds, and fails if a write is acknowledged when it is sent. In every other simulated seed, all gateways but the first hold writes under the lightest load.
Every command in the tests of `custody` that takes the short path is also applied to a twin by the general one, and their snapshots are compared.

## Long ticks

At 10,000 writes a second, a call carried 5 writes, and about half of the profile followed the ticks and not the writes.

| Commit | Change | By itself |
|---|---|---|
| `a095bc36` | Every second tick is skipped while a tick would give each shard fewer than 16 writes | Less than expected: a leader still logged 24 entries a second for each shard, at 12.5 ticks |
| `f909a5a7` | A leader waits 10 ms beyond the path for its peers' calls, instead of 2 | 208 to 164 entries a second on one leader, where 110 would be ideal |

The price is that a held write is acknowledged up to 90 ms late, instead of 42. Commands are still not held.
A histogram of the calls' arrival within the tick showed the rest. Under load they are spread over 15 ms. In one run, one gateway's came 18 ms late,
probably because its cluster time was that far off after a start under load. It slews by 1 ms a second, so short runs understate the gain.

Other work slowed the machine so much that `edd933ae`, whose write path was that of the 67 µs above, took 121. So both builds ran at the same time, each on 8 cores of its own, and swapped those between runs.
The later build also has [the edge's partitions](edge-loop.md#the-ceiling-of-one-loop) and [fewer processors](gateway-cpu.md#processors-that-follow-the-load).

| | `edd933ae` | Afterwards |
|---|---|---|
| One core each, seconds 10 to 40, µs for each write | 125, 118, 121 | 107, 103, 103 |
| Three gateways and their load on 8 cores, seconds 10 to 30 | 202, 203, 199 | 162, 162, 159 |
| 40,000 writes a second on one core each: cores; zero windows in 20 s (one run) | 2.7; 20,467 | 2.5; 5,631 |
| Ten uplinks on one core each, s for each GB transmitted (one run; that path was not changed here) | 23.6 | 19.6 |

The same ratio would turn 67 µs into 57, which still misses 50. On this machine, 80,000 writes a second overloaded the gateways.
Then a tenth of their time went into reading payloads for merges: a stream's first three extents, and each merged extent that is merged again, are not in `mergeTask.recent`. That was not changed.

One fleet ran for 120 s on one core each, with a gateway killed from second 80 to 110, and was drained and valid. Three gateways took 2.4 cores, and two carried the same rate on 1.7,
so much of the cost is for each event and falls as batches grow. The gateways counted as saturated, and refused 38,855 times. A second run on two cores each had no violation, but was invalid, because other work starved its runner.
Ciphers, system calls and fsync are about a third of that profile. No function of the product is above 2 %.

### Measuring on a shared machine

- **Workloads.** Small writes are `push` rows with `write_bytes` 100 and `rate_bps` 800, from 2,000 engineers to 300 spacecraft without a contact, which open within 8 s.
  The first 40 s of a fleet are mostly its 2.5 GB of uploads, so its steady state starts later.
- **Cost** is the gateways' CPU time between two progress lines of the runner, with `--gateway-cpus`. Skip the first 10 s.
- **Two builds** run at the same time on separate cores. Variants that share the protocol can instead be the gateways of one cluster, through a script as `--binary`.
- **Counts** of entries, fsyncs, messages and wakeups hardly depend on the machine, and found what the profiles did not.
- **Waits** appear only in an execution trace (`go tool trace -pprof=sync`).
