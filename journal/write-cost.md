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
