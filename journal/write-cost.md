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
A leader also keeps the bytes of a short merged run, because the next merge includes them, and those of a run that it did not merge.

## The file of refusals

At full size, rewriting the file of uncommitted events took 2.6 % of the gateways' time and a fifth of their allocations, because each batch of refused SYNs and each commit rewrote all of it.
Pacing the writes would have delayed the resets, which wait for them. The file now takes appended updates.
