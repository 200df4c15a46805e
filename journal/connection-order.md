# The order of connections

## Problem

After three point fixes, a payload still accepted streams out of order in 2 of 16 runs of [`holds`](promise-audit.md). Fifteen more runs showed nothing. Nor did five with
a restart every 6 s and short gaps. What the fault needs is a gap and a payload that is on only briefly. `holds-gaps` has passes of 5 to 10 s, 2 to 8 s apart; payloads
that are off for 5 to 14 s and on for 1 to 5 s; a restart every 5 s; and three engineers. It failed in 5 of 10 runs.

## Cause

A trace of one spacecraft:

| Time | Event |
|---|---|
| 58 s | The payload is on for a moment, and answers the SYN of held stream 360. The process then stops |
| 60 s | The payload ignores SYNs again, but keeps that half-open connection |
| 64 s | A new boot dials all streams in order |
| 65 s | Stream 360 alone gets a SYN-ACK, from the half-open connection |
| 66 s | The edge takes 1 s of silence after an answer for a filtered port, and lets 360 overtake 26 streams |

That timeout had fired on all six spacecraft that had a wrong order. Reading the code found four more ways, which no run had shown:

| Way | Now |
|---|---|
| A handshake's last ACK is lost | The next ACK waits until the payload has acknowledged or sent a byte or a FIN |
| A restart rebuilds committed handshakes in parallel | They enter the queue first, by stream number |
| A hold begins just before a commit, which fails while the next stream's succeeds; then a restart | A commit names its predecessor, and custody applies it only if that is established |
| A stream ends between two that wait. Its last report names no predecessor, which freed its successor | The successor waits for its own next report |

## Design

`internal/edge/dialorder` is a state machine without I/O. A handshake completes only once the payload has accepted every earlier one that has not ended.
The one exception is an earlier stream to another port, or from another address, that has ignored five probes, each sent between two answers to new SYNs.

| Option for a silent port | Verdict |
|---|---|
| A longer timeout | Any timeout can be shorter than an outage |
| Never overtake | One connection to a filtered port would stop an engineer's streams for its whole lifetime |
| Order each port apart | Provable, but drops the promise for an upload on one port and its command on another |
| **Strict for one port, and evidence between ports** | Chosen. Nothing can prove that a port is filtered, but an outage or a pause produces no answers, and so no evidence |

A seeded model drives the state machine through restarts, outages, loss of up to 50 %, holds and reordered commits. It passed 20,000 seeds, and caught each of five planted bugs within 33 seeds.
It failed a first version that counted a dial's first answer as evidence, although that can come from an old half-open connection. It also showed
that recovered handshakes behind a port that accepts no byte wait for the next new stream. That costs only time, and remains.

## Cost

Commits still overlap, but each acceptance takes a round trip to the payload. The times are after AOS.

| Version | Last of 530 queued commands of many engineers, 3 runs or more on a busy machine | Slowest command beside saturating downloads, 5 runs of 6 passes |
|---|---|---|
| Before | 0.28 to 0.40 s | 0.23 to 0.25 s |
| fd998f0: one queue for a payload | 0.64 to 0.80 s | Not run. In `standard` it was 2.4 s, against 0.43 s before |
| 57ec303: first bytes are read before the turn | 0.52 to 0.65 s | 0.26 to 0.51 s |
| d35b6fa: a queue for each engineer and priority | 0.34 to 0.41 s | 0.23 to 0.25 s |

One queue for a payload was a wrong choice: it ordered far more than is promised, and made commands wait for other engineers' downloads.

## Results

| Commit | `holds` | `holds-gaps` | `holds-rollback` | `spacecraft-faults` |
|---|---|---|---|---|
| fd998f0 | 50 of 50 valid | 15 of 15 | 10 of 10 | Not run |
| d35b6fa, with new seeds | 50 of 50 | 15 of 15 | 10 of 10 | 4 of 5. The fifth had [a reply that never ended](spacecraft-restart.md#related-limits) |

## A stream that joins late

One audit run had a stream overtaken by one that was opened after it was saved. By reading, a tentative stream allows that: a concurrent stream is released without naming it, and later ones name only the concurrent one.
Confirming at the client's ACK had made that time longer. The same held for a dependency and a priority change. Such a stream now goes to the end of its class.

## Order on board

Four bugs were waits on board that only the ground could end: [history-3](bugs/history-3.md), [witness-5](bugs/witness-5.md), [chains-3](bugs/chains-3.md) and [witness-3](bugs/witness-3.md).
Their point fixes had left one fallback in custody, a second in the link that extended it, and a release that released nothing (`IsOnlyOrdered`), with an exception wherever `IsReleased` was read.

**Invariant.** Each wait on board names a stream and a deadline, and the spacecraft can end it from its own state.

### Predecessors

| Option | Verdict |
|---|---|
| Unstaged streams form a class of their own | A staged command would overtake an earlier `--no-staging` one, which the guarantees forbid. So history-3 stays a limit |
| A spool carries a stub for each predecessor that it skips | Needs a chunk and a stored table. It misses a stream that is on board already when its lost predecessor expires, because no spool has its opening |
| One deadline for all predecessors | A lasting stream before a short one makes it useless |
| **Every report has the steps to ever later deadlines** | Chosen. It depends on no spool, so the link's half is gone |

A predecessor matters only if no later one outlives it, so equal lifetimes give one step, and streams that are opened within the same second give none. Finding the steps by a scan is quadratic in a long queue.
Each stream therefore stores where its run of earlier deadlines starts (`OrderSpanStart`), as in a monotonic stack. That field also marks a fixed position, so an unstaged predecessor is simply not released.
The array has three entries, to keep `Report` comparable. A fourth step delays a stream until that step's deadline, and never reorders.

### Dependents

A dependent is released once its dependency is, up to the FIN. The spacecraft applies the ground's own predicate for `delivered` to its record.

| Option for its order | Verdict |
|---|---|
| A member of the class's one chain | It would block all later streams until a slow dependency is delivered |
| A chain for each dependency, and a second predecessor in the class's chain | Two lists of steps, and many successors to report for one cancellation |
| Later streams overtake it only while its dependency is on board | A bulk dependency behind a backlog would block normal commands for a pass |
| **One chain, in which it is transparent while it waits, except for streams with the same dependency** | Chosen |

Two first ideas were wrong. Ordering those siblings by number can deadlock with a stream that joined late, so the report has the position. Dropping the dependency from the report once it is delivered
lets a new sibling overtake one whose report is stale, so it stays, with a flag.

The estimates lost their model of the wait for a downlink (`DependencyWait`, `FindDownlinkTime`). The cost is that a dependent uses airtime although its dependency may fail, and that its cancellation is final only after a pass.

### Tests

The simulator had checked no order, and had no dependents. It now checks both in every seed. `TestDependentsUseAPassThatCannotReportTheirDependency` and `TestExpiredPredecessorsDoNotBlockAPassWithoutABackhaul` fail on the earlier code.
Witness-5 also had commands that missed a pass after an uplink-only one with 60 to 90 % loss. `TestCommandsArriveWithoutABackhaulAfterALossyUplinkOnlyPass` imitates that, but passes on the earlier code too,
as did three runs on real processes. So that symptom was not reproduced, and its cause stays unknown.

Of 1,180 new seeds, 480 with dependents, one failed. It failed on the earlier code too, through [a recorder's false claims](downlink-segments.md#what-went-wrong).
