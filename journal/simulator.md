# The deterministic simulator

## Problem

A test with real processes runs in real time and cannot be replayed. Most of the [bugs found](simulator-bugs.md) showed in fewer
than 1 of 100 runs.

## Decisions

**A model edge.** The real edge runs gVisor's goroutines. `testing/synctest` would give it virtual time, but not a repeatable
order. The model keeps only what custody can observe: offsets acknowledged and received by sockets that outlive the edge's
process, device claims, and the same attach, dial and detach sequence. A bug in the real edge's TCP cannot show here.

**Separate random sources.** The scenario, each transfer and each fault draw from their own source, apart from the scheduler's.
With one source, any change to the product's timing would turn a regression seed into an unrelated run.

**A subset of fault kinds for each seed**, so that some runs are dense in two or three kinds.

**Checks use the sockets and the events.** Internal state is read to decide when the run has settled, to compare replicas, and to
check queue limits and deadlines.

## Cost

| Step | Core time for a seed |
|---|---|
| First version | 10 s |
| Paced senders write once a second instead of after every commit; bug 13 fixed; disk delay up to 4 ms instead of 1 ms (measured together) | 0.9 s |

The rest is flat: a quarter is CBOR, mostly of heartbeats, route updates and modem statuses. The fleet run first managed 30 virtual
seconds a second. With modem statuses every 125 ms instead of 20 ms and 6 shards instead of 12 it began at 55, but fell to 20 as
its in-memory disks took the process to 20 GB. A quarter of the streams, at a quarter of the size, gave 60.

## Results

| Run | Failures |
|---|---|
| 7,320 seeds, after bugs 1 to 13 | 6: bugs 14 and 18, and two faults of the checks |
| 24,600 seeds | 2: bugs 15 and 16 |
| 10,500 new seeds, with 154,716 faults and 258,496 stream outcomes | 2: bug 17, and the check of disk use |
| 3,000 new seeds, after all fixes | None |
| 11,500 new seeds, at six commits from cfa1acfa to afb40492 | 8: [simulator-6](bugs/simulator-6.md), [simulator-7](bugs/simulator-7.md), and six of [simulator-4](bugs/simulator-4.md), which is open |
| 600 seeds, each run twice | No trace hash differed |
| 24 hours of 300 spacecraft, after bugs 1 to 13: 720 faults, 6,493 stream outcomes, 1.7 GB | None, in 33 minutes and about 3.3 GB of memory |

## Wrong guesses in the model

- A plain reboot of a spacecraft was expected to harm no stream. It fails those that were in transit and not yet known on board,
  because the ground cannot tell a reboot from a lost disk. The check allows that only if the payload was never connected.
- A rebuilt connection read from the committed delivery offset while marking the socket's later offset as delivered, and so
  released the bytes that it was reading. It now resumes at the socket's offset.
- A stream whose SYN was refused with `no_quorum`, and then repeated, may be cancelled before its first byte. The check had not
  counted that refusal as a cause.
- Disk use was bounded at two segments, but a batch may run past a segment's size. The check now requires a single segment file.

One check was relaxed: after a rollback, a spacecraft may report a datagram expired that its earlier boot had sent. The alternative
is to drop waiting datagrams without a word at every ordinary restart.

## Mutations

Each mechanism was removed in turn, with `go test -overlay`.

| Promise | Removed | Fails |
|---|---|---|
| P1 | The log's fsync | `TestPromises`, seed 6 |
| P1 | The rule that a stream is not sent to a second boot | `custody.TestP1StreamThatAnEarlierBootMayHaveRunIsNotSentAgain`; none of 400 seeds |
| P2 | The deadline of the station's gate | `station.TestP2PausedStationForwardsNothingAfterLOS` and four more; 1 of 44 seeds, which stopped failing when the product's timing changed |
| P3 | The refusal's event | `TestPromises`, seeds 6 and 9; `TestSeeds`, seeds 2 and 3 |
| P3 | The queue limit | `TestPromises`, seed 6 |
| P4 | The replay window | `TestSeeds`, seed 1 |
| P5 | The `unconfirmed` state | `TestSeeds`, seeds 1 and 3 |
| P5 | Expiry by timer | `TestPromises`, seed 9. It survived at first, because late expiry was checked only in the last pass. |
