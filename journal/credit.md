# One credit rule

## Problem

Each resource had a limit of its own design: three thresholds and an age for received bytes, one for write credit, a window with stall detection for the log,
and another for reads. None knew the customer, and each belonged to one loop. Saves also stalled for 5 to 17 s on a slow path or a slow gateway, for no known reason.

## Design

An account may hold twice what its budget has free. That needs one atomic counter for all loops, and no count of the active customers. `Accounts` serve memory, where
a holder is slowed at its source, and a `Window` queues transfers for the network. [docs/internals/custody.md](../docs/internals/custody.md#overload) lists the budgets.

- **Equal fixed shares** were rejected on paper: a single customer could not use an idle gateway.
- **One budget for both directions** was too: a paused download overshoots by what is in transit, and would take the credit of uploads.
- **Loop time** is not a number of bytes, so it keeps its fair queue. That admitted 48 writes in a turn however long the turn was, which starves customers when other work
  makes turns long. It now also earns 10,000 a second. This was found by reading, and is tested in virtual time only.

An account belongs to one customer on one spacecraft or shard, so a customer with many spacecraft has many shares.

## A slow path

One gateway is dead, and the others have 100 Mbit/s and a 30 ms round trip. There are ten passes with slow readers, and 100 uploads of 1.5 MB in 10 s.
One run each, at a load average of about 100 on 32 cores.

| Design | Another customer's connect and save: p90, slowest, s |
|---|---|
| Fixed budgets. Each shard always has one payload in flight, and each upload one every 3 s (`3bb3dac`, replaced in `9000beb`) | 1.7, 3.2 |
| The budget shrinks with commit delay. Idle shards queue for credit, and a waiting upload saves 8 KiB | 9.9, 15.2 |
| The same, with equal bytes for the protocols of a connection (`77eeb11`; chosen) | 0.41, 0.91 |

The first design needed no wakeups between loops, but its two guarantees alone exceed a slow path.

The second had the same stalls for which [an earlier attempt](downlink-overload.md#windows-sized-by-queueing-delay-built-and-removed) was removed. The suspect then, the start of a link session, was a wrong guess.
A connection gave each protocol a quantum *and the message that crosses it*. Calls of 256 KiB therefore took most of the path, and the smaller the window made Raft's messages, the less they got.

## A slow gateway

With one gateway stopped for 400 ms of every 500, a save took up to 31 s, although its stream had been committed 24 s earlier. Credit was not the cause. The edge drops its packets
after a stall until it has verified its devices, and every reply was produced in just that moment. `047e451` sends them afterwards. The slowest save is then 1.4 s, with no violation.

## Size

The aim of less code was missed. These are the files of windows, thresholds, batching and the fair queue, at `5e3f4a6` and just before `0c01e8f`:

| | Before | After |
|---|---|---|
| Designs for limiting bytes | 4 | 1 |
| Constants | 32 | 38, of which 6 are sizes of budgets |
| Timers | 9 | 9 |
| Lines | 978 | 1,329, of which 150 are the new calls with many writes |
| Of those, in `pressure`, `passthrough`, `bulk`, `deferral`, `readwindow` and `writepacer` | 27 constants, 7 timers, 832 lines | 19, 6, 680 |

Received bytes are still limited by a pause, not by credit to the spacecraft. The wait for a lagging follower and the 40 ms deferral also remain separate.
