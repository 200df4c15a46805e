# Design review

The review read the path of a byte through `edge`, `shard`, `linkdriver` and the link's scheduler. The other packages were
checked with tools: `deadcode`, a search for repeated lines, a type-checked count of each field's reads and writes, and a list of all function names.

## Changes

| Finding | Change |
|---|---|
| Four cancellable sleep functions with four return conventions, and a fifth idiom in `edge` | One function, `sleep.For` |
| Two writers of profiles. That of `join` had no fsync, although the invitation was already consumed | Only `deploy.WriteJSONFile`, whose temporary file is now always new |
| Unused fields and methods, such as five of `link.Status` and `tcpsplice.Progress.IsFINDelivered` | Removed |
| Files with several jobs in `edge`, `shard`, `replication` and `control` | Seven split, by moving declarations only |
| About 60 functions named with one word, or without a verb | Renamed |
| Six package comments without invariants or a concurrency rule | Completed |

Wrong guess: that the standard tools would find most of this. `deadcode -test` reported nothing, since it ignores fields and keeps
exported methods that reflection could call. The repeated lines were mostly import blocks and struct shapes. The field count found the dead code,
but it also flags map keys and the counters that `metrics.AddCounters` reads by reflection.

## Kept

- Five functions replace a file by rename. `vfs.AtomicFile` must run on the simulated disk, `protocol.WriteAtomically` streams inside an
  `os.Root`, and `deploy.WriteFile` creates private directories. The station's view cache and the simulated payload need no fsync.
- Size formatting is one library call at each site. Each `waitUntil` of the tests belongs to its fixture's clock.
- Lifecycle methods such as `start`, `stop` and `close` keep one word, as in Go's standard library.
- Only tests use `Clock.OnReady`, `plan.New` and `planfile.WriteJSON`.

## Open

No metric or log shows the dropped-message counters of `clock`, `controlplane`, the spacecraft's modem and the simulated channel.

## The load of the cluster change tests

The first version required three saturating connections of one customer to progress together. That contradicts the scheduler,
which serves the oldest stream first, so the test was wrong. Its replacement verified each connection while the older ones paused.
It kept the faults, the byte comparison and the 20 rounds, but was less strict in two ways:

1. No stream had to progress beside an older one, so head-of-line blocking would have passed.
2. The next fault could begin before the paused connections had bytes in flight again.

`requireProgress` now requires a 1 KiB echo on a second connection of each device while the whole load runs, and returns only when every
connection has 512 KiB in flight. It also requires a paused connection to receive all its pending rounds, which no earlier version did.
The three tests that use it passed on their first run.
