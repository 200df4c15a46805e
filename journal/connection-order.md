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

## Order on board: examined, not built

Three open bugs concern a wait on board in a pass without a backhaul. Each proposed fix was checked against the rules above.

| Proposal | Why not yet |
|---|---|
| Unstaged streams form an order class of their own | A staged command would overtake an earlier `--no-staging` one, which the guarantees forbid. The wait is the price of that order |
| A dependent is staged, and connects once its dependency is delivered on board | It needs two predecessors: the earlier streams of its class, and the earlier dependents of the same stream. In the class's one chain it would instead block all later streams. Admission and estimates also assume the wait for a report, and the simulator has no dependents |
| A list of skipped predecessors replaces the one fallback | Safe, and it would delete custody's fallback. But `Report` must stay comparable, so the list needs a chunk and a stored table of its own. `IsOnlyOrdered` stays, because it keeps a cancellation final |
