# Package boundaries

## Problem

`shard/server` had 8,331 lines, `custody` 6,410 and `edge` 5,358, against a limit of about 5,000. In the first two, nearly every file used
the private state of several others: each part of a queue's leader reached the whole host and replica through one context.

## Options

| Package | Option | Result |
|---|---|---|
| `custody` | Separate ground and on-board rules | Not built. Both sides store the same `Stream`, and 66 lines test `isOnBoard`, so it needs a new stored format or two copies of the shared rules |
| `custody` | Move the types out | Not built. They have over 2,000 uses outside the package, and the machine has about 50 |
| `custody` | **Move the rules out** | 1,993 lines of records, commands and encoding, and 4,579 in `statemachine`. 57 private methods became functions there, and 23 names are newly exported |
| `shard/server` | Move admission and credit out | Not built. The handlers of opens, appends and watches use dozens of their members |
| `shard/server` | **Move the other parts out, behind `leader.Context`** | 4,855 lines remain. A part sees two interfaces of 7 and 5 methods, and declares what it needs of its side |
| `edge` | Move the real-time servers out | Not built. The edge's own tests run on them, which would be an import cycle |
| `edge` | **Move the timeouts, the transmit gate and the lifetimes out** | 5,042 lines remain |

## Costs

An operation no longer has its rule as a method, so a new one also needs a case in `statemachine/apply.go`. A test fails without it.
Most tests of the leader's parts drive a whole host, so they stay in `shard/server`, and the parts export some constants and six accessors for them.

## Check

Simulator seeds 1 to 10 gave the same trace hashes and counts before and after each move. Seeds 1 to 4 made 11.53 million allocations
each time, within 0.02 %. The gateway's `BenchmarkSmallWrites` could not show that: on a loaded machine it gave 28 to 33 allocations for each write, in no order of versions.
