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
