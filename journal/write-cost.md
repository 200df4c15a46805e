# Small writes: overlapping the cache misses

## Problem

A write of 100 bytes took 75 µs on three gateways, at 10,000 a second. A stream that writes once a second is in no cache, and [an earlier attempt](write-ticks.md#what-failed) to prefetch had gained nothing.

## What a miss costs

Random reads of 128 MB, in batches of 32, on the development machine:

| ns for each record | Each address depends on the last value | All addresses are known |
|---|---|---|
| One cache line | 572 | 172 |
| Six lines of one page | 1,083 | 185 |

So the processor does overlap misses, by three to six times. The earlier attempt had looked the streams up in built-in maps, where each lookup is itself a chain of up to five dependent loads.
Package `idmap` has one load for a lookup, and package `prefetch` issues the processor's prefetch instruction.

## Measuring

**`--pprof` misleads here.** Its samples fall on the kernel's ticks, and so do the 40 ms write ticks. It gave applying 20.6 µs and handling a call 1.0, where `perf record -F 997` gave 12.9 and 4.1.
One build took 75 to 102 µs on different occasions, as other work loaded the machine. So two builds ran as different gateways of one cluster where that could show the change. Otherwise the evidence is a count from a build with counters, or a share of the profile of ten fleets on six gateways.

## Each change

| Commit | By itself |
|---|---|
| Overlap the cache misses of a batch of small writes | Side by side, 106 to 96 µs for each write; in the packages of custody and shards, 30 to 20. At full size, applying an append fell from 2.5 % to 0.8 %, and prefetching took 0.9 % |
| Spare each log entry a tree walk and an encoding by reflection | At full size, the index of bodies 0.42 to 0.26 %, and a record 0.44 to 0.30 % |
| Run no link for a write that only lengthens a backlog in a gap | Below the noise side by side. A test counts the notifications. Nine in ten spacecraft have no stager |
| Send the commit index of an upload with the next entry | Appends without entries, for each with some: 0.45 to 0.7, then 0.2 |
| Prefetch streams for scans and checkpoints | No gain could be shown at full size |
| Cache the small entries that a state machine reads | Reads of the disk in a second, with 15,000 writers: 97 to 21, and 369 to 102 after a gateway's failure |

## Writes and live reads through the API

[A fix](bugs/0.4-access-14.md) had given each API append a call of its own, and each chunk of a live reply a commit. Now each element of a shared call carries its token, and one that the leader rejects is repeated alone.
A leader that has saved a chunk checks the reader's token without a commit, unless the last check with one is 0.5 s old.

`BenchmarkEchoByAPI` (40 streams; three runs each, alternating) and `BenchmarkSmallWritesByAPI` (6,000 streams; one run each):

| | Release 0.4 | With the fix | Now |
|---|---|---|---|
| An echo's median, ms | 40 | 46 | 40 to 46 |
| The gateways' CPU time for each echo, ms | 1.03 to 1.08 | 1.28 to 1.41 | 1.19, 1.19, and 1.80 in a disturbed run |
| For each write, µs | 42 | 46 | 41 |

## Merges wrote every upload twice

Counters in one fleet showed 3 MB/s of merges on each leader, where its small writes were 0.33 MB/s. Thousands of slow writers keep a node's index above 131,072 extents, from which large extents were merged too.
So nearly every upload was read back, replicated and written again, which left sparse segments to compact. At full size the gateways wrote 126 MB/s for each replica, and reading payloads took 3.5 % of their time.

That threshold now rises by 48 extents for each stream. A node with few streams behaves as before, and one with 50,000 may hold 190 MB more. Merges fell to 0.7 to 0.9 MB/s on each leader.
At full size, two sampled gateways then merged 5 to 7 MB/s each, and a third 24, mostly from extents of 8 to 32 KiB. A node far from its limits now leaves extents of 4 KiB and more alone.
A leader also keeps the bytes of a short merged run, because the next merge includes them, and those of a run that it did not merge.

## The file of refusals

At full size, rewriting the file of uncommitted events took 2.6 % of the gateways' time and a fifth of their allocations, because each batch of refused SYNs and each commit rewrote all of it.
Pacing the writes would have delayed the resets, which wait for them. The file now takes appended updates.

## Fewer entries

At full size the main loop was 93 to 99 % busy, and its cost follows the entries. While streams open, ticks made a fifth of a leader's 620 entries a second, uploads a quarter, and prompt commands the rest.

- Prompt commands now join the tick while entries delay each other. The first signal, the mean commit delay, rose with every pause and would have delayed the commands after it. So it is the least delay of many small entries, as in CoDel.
- Leaving that state at the first punctual commit made it oscillate, with latencies of 0.5 s in a model of one server. It now lasts 10 s.
- A lack of bulk credit flushed every log of the partition, held writes included. It now flushes those that may hold credit.
- Progress joins the long tick, and on a busy gateway small pieces of an upload wait for the previous answer.

While one fleet's streams opened on gateways of one core, these four together lowered a leader's flushes from 584 to 522 a second, and saved no CPU time. With other work starving the gateways, it was 330 to 179 (one run each).
There a partition leads one shard, and at full size six. That was not measured. The closed-loop benchmarks of new streams and writes did not change.

## Not kept, or not built

- **A tick of 160 ms** took 81 µs for each write, against 92 (one run each). The held write's ACK would then be within 30 ms of a sender's shortest retransmission timeout, on every busy gateway. It is used only while entries are 80 ms late anyway.
- **One call for all shards of a partition and leader.** The router's own work is 1.7 % of the profile at full size, for all methods. The reply would wait for the slowest shard, so one shard's election would delay the ACKs of five others.
- **Merging by fours** in place of twos would rewrite 29 % fewer bytes, and nearly double the reads.
- **Encoding without reflection.** Without the file of refusals, CBOR is 3 %, and no type has more than 1.1 % (a checkpoint's streams).

## What remains

Together with the edge's changes, a write takes 72 and 75 µs where it took 97 and 89, in alternating runs on a busy machine. The target of 35 is missed.
Of 69 µs in that profile, the edge has about 21, the Go scheduler and its monitor 10, Raft and the log 8, the node transport 7, applying 7, calls 7, and checkpoints and the collector 2 each.
The scheduler, Raft and the transport follow the ticks and not the writes, so only longer ticks or fewer shards would lower them. Prefetching now waits for page walks.
Opening a stream still takes two entries, and its own work was not reduced.
