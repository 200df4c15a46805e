# The station runs the pass

## Problem

Retransmission and pacing ran from the shard's leader. A 20 s backhaul outage took a 60 s pass to 0.63, a gateway kill idled the uplink for a second,
and a waiting command needed a backhaul round trip after AOS. A better node transport cannot fix any of these.

The relay that lost is the link up to 639fe20, which already has the new node transport and TCP sender. b3b81db replaces it. Their figures are under "Relay against staging".

## Decisions

**What a station knows about a segment.** The first plan gave it only a channel and a number, and deduplicated by ranges of numbers. Then two stations in an overlap need
identical segments, a new leader cannot adopt a spool, and the leader keeps a table of every segment. Labels with stream number and positions remove all three:
the spacecraft tells any station how far each stream is, and a new leader reads the same from the station. The cost is that a station sees stream numbers and sizes.

**Permits need no session.** In the field workload a leader changes between the earlier contact and a pass without a backhaul, so it never hears the spacecraft.
Keys derived from its session would stage nothing. A permit is a one-way Noise message instead, with a secret of the boot that the last leader committed.
The secret binds the permit to one process, and a stolen spacecraft key alone opens no recorded segment.

**No connect times.** The plan was to give each staged stream a time before which it is not connected, so that a restart fails only streams past their time. Two things spoke against it.
The spacecraft's lower clock bound falls behind by 3.6 s for each hour of a gap, which a command at AOS would wait out. And a failed pass, followed by a restart in the gap, would still fail every staged stream.
So new streams are staged only for a spacecraft with a [rollback counter](rollback-counter.md), for which a restart fails nothing that waits. Without one they go live, as before.

**No end-to-end timeout.** A station keeps a segment until the spacecraft's feedback covers it, and repeats what a new hop lacks. On the downlink a receipt shows a loss by overtaking.
The old link timed out on a backhaul's queue, and its gateway dropped whatever was over 1 s old, acknowledgements too. That is why a geostationary path carried nothing.

**Acknowledgements.** Each one is the receiver's whole state, so the hop needs no round-trip estimate and no repeats. Naming each hole costs about 3 bytes, which at 1.2 Gbit/s and 1 % loss is
a quarter of a 32 kbit/s uplink. Asking for "n more rows of parity" for 1,024 blocks costs one byte.

| Link, in virtual time (`BenchmarkExtremeLinks`) | Relay, up / down | Hop, up / down |
|---|---|---|
| 1.2 Gbit/s down, 32 kbit/s up, 1 % loss | / 0.10 | 0.917 / 0.956 |
| 50 Mbit/s down, 64 kbit/s up, 25 % loss | 0.87 / 0.81 | 0.935 / 0.971 |

The relay's figures here are earlier measurements of 90501a9, not repeated. The hop's uplink figure uses the loss that occurred.

**Framing.** Two layers need two tags. A 12-byte tag on the hop and segments of 25 kB make 1.3 % in all, against the relay's 1.5 %.

**A first pass without a backhaul.** The standard workload has one, and its worst pass stayed at 0.88. No permit can name a boot that was never heard, and that boot has no time.
The station now preloads bytes that cause nothing until after the handshake: 0.98. Its commands still wait. Running them would need a permit that any boot accepts at any time.

## Relay against staging

Seeds 21, 22 and 23, each run on its own machine of 8 cores, side by side instead of alternately. The machines differ by up to two times. Staging is decf7b9.

| Field workload | Uplink, mean (worst) | Downlink, mean (worst) | Command p99, s | Uplink idle, s | CPU s/GB | Violations |
|---|---|---|---|---|---|---|
| 104aaf5, seed 22 | 0.489 (0) | 0.056 (0) | infinite | 40 | 600 | 1,055 |
| 90501a9, seeds 21 and 22 | 0.344, 0.378 (0) | 0.066, 0.047 (0) | 223, 162 | 40 | 543, 631 | thousands |
| Relay | 0.877, 0.879, 0.880 (0) | 0.649, 0.689, 0.690 (0.004) | 162 to 168 | 20 | 96, 81, 82 | 4, 5, 2 of P5 |
| Staging | 0.984, 0.984, 0.984 (0.978) | 0.954, 0.954, 0.956 (0.884) | 0.35, 0.51, 0.58 | 0, 0, 0.07 | 76, 71, 69 | 0 |

| Standard workload | Uplink, mean (worst) | Downlink, mean (worst) | Command p99, s | Failover stall, s | CPU s/GB | Violations |
|---|---|---|---|---|---|---|
| 104aaf5 | 0.868, 0.968, 0.622 (0.17) | 0.741, 0.935, 0.503 (0.43) | 19, 12, 18 | 119 to 390 | 135, 91, 186 | hundreds |
| 90501a9 | 0.975, 0.975, 0.975 (0.835) | 0.976, 0.975, 0.977 (0.968) | 18, 12, 17 | 1.0, 1.1, 1.0 | 42, 45, 40 | 0 |
| Relay | 0.975, 0.975, 0.974 (0.835) | 0.976, 0.976, 0.975 (0.965) | 18, 12, 17 | 1.0, 1.1, 1.2 | 50, 46, 46 | 0 |
| Staging | 0.983, 0.984, 0.983 (0.950) | 0.970, 0.978, 0.980 (0.960) | 19, 13, 17 | 2.0, 1.2, 1.2 | 47, 41, 42 | 0 |

Staging's first standard run was invalid, because a radio fell 0.1 s behind. So was 90501a9's, because the runner sent it a query parameter that it did not know.
The worst pass of 0.950 was the preloaded one. The guess was that a partly released stream lost the rest of its bytes. With 7b0b2cf, which kept them, that pass had 0.951 and 0.883,
so 9f02d68 removed it. A leader that took over during the outage did not know what was preloaded: see [the first contact](uplink-overhead.md#the-first-contact).

What staging cost on the field workload:

- **Unconfirmed outcomes:** none in either design. The workload cancels nothing; a cancellation within two minutes of a pass is `unconfirmed`.
- **Backhaul bytes:** by the pass reports, at least 160 to 180 MB of about 2,500 MB were staged and not transmitted.
- **Stations:** 470, 441 and 443 CPU-seconds for all 24, against 383 in a fourth relay run, which was overloaded and carried less (0.872 up). The largest took 153 MiB, against 100.

## What got worse

A segment is useful only whole, and a newcomer learns the spacecraft's progress a round trip late. Both cost a fixed time, so they show in very short passes. The first two cases also lose [about 1.5 points in long ones](design-review.md#changed-tests). In virtual time:

| Case | Relay's test limit | Now |
|---|---|---|
| 60 s at 9.6 kbit/s | 0.97 | 0.94 |
| 15 s at 256 kbit/s, streams of 500 bytes | 0.94 | 0.90 to 0.92 |
| 5 s pass at a 600 ms round trip, after another | 0.978 | 0.960 (0.833 before the next spool skipped what the last station had sent) |
| 14 s around a handover from 10 to 120 ms | 0.965 | 0.960 |

On real processes, `short-passes` fell from 0.943 to 0.867 for streams of 600 bytes, and from 0.963 to 0.849 at 9.6 kbit/s. Of 502 kB in the former, 16 kB were each stream's addresses, which
the old session cached, and 23 kB were the ground's reports, nearly one segment each. Spacing those took it from about 0.84 to 0.87.

## Wrong guesses and bugs

- A release that was still being committed at a handshake hid the new boot's request for another, and the stream waited for ever (seed 324208).
- Go 1.26's AES-GCM with a 12-byte tag writes up to 3 bytes past its result on amd64, beyond the slice's capacity. It showed as one altered datagram in 200 simulator seeds that
  did not replay, a nil map entry in an unrelated test, and a corrupt hop message. `Seal` now leaves room for a full block, and a test checks the bytes after the buffer.
- The extent cache dropped everything behind a reader. With two spools at different offsets, two seeds in 200 livelocked.
- Staging at 16 times the uplink's rate during a pass filled a 20 Mbit/s backhaul, and live commands took 1.6 s. During a pass it is now 4 times.
- After a failover, the old session's segments filled a slow backhaul for up to 8.9 s. The station now drops them until it has relayed a response, and the spacecraft changes session
  at once for a higher fence, which also saves a round trip.
- One limit on released but unsealed bytes made a new short stream wait 0.3 s behind a file. The limit now spares a class that has little in progress.
- The first runs on real sockets showed no gain at all: the runner had dropped the contacts before second 0, so no boot was known and nothing was staged.

## A rotated link key

`TestGatewayChangesUnderLoad` hung twice, each time on its youngest connection and after a removal, which rotates the link key. A lost status and the new TCP sender were wrong
guesses, and 126 restarts without a rotation did not reproduce it. The older connections had starved that one, so its segments stayed in the spool throughout the rotation. The new leader adopted
them, the spacecraft refused their revoked key, and nothing staged them again before LOS. A grant's tag now covers the ground's key too, so a rotation empties the spool.

## Preloading is deleted

It served one pass in a spacecraft's life, and needed a permit that any boot opens, a chunk type, a second buffer on board and exceptions in the relay.
It caused [preload-1](bugs/preload-1.md) and [preload-2](bugs/preload-2.md). Now a leader has no stager until it knows a boot, so **every permit names a boot**.

| First pass, in virtual time | With preloading, as the tests required | Without |
|---|---|---|
| Yield of 100 s, of which the first 30 s have no backhaul | at least 0.965 | 0.681, or 0.973 of the 70 s with a backhaul |
| Idle uplink after AOS, with a backhaul | at most 0.06 s | 0.27 s |

The standard workload has such a pass. It had 0.88 before preloading was added, and was not measured again.

Changed tests, whose limits described preloading:

- `TestFirstPassBeginsWithoutBackhaul` applies its 0.965 to the time with a backhaul. Its checks of the cancelled command are unchanged.
- `TestFirstHandshakeLeavesNoUplinkIdle` became `TestUplinkIsIdleOnlyUntilTheFirstHandshake`. It allows 0.3 s for the handshake and the old 0.06 s afterwards, and no longer checks the yield, which is 0.955 in its pass of 10 s.
- `TestPreloadOfManyStreamsIsUsedByAnotherLeader` and the expected failures of both bugs are deleted.

A second model read these three changes, and accepts them. Two tests are weaker, but only by what preloading provided, and the changelog states that loss.
The first keeps 0.965 for the 70 s with a backhaul (measured: 0.973). The second still bounds the idle time (0.27 s, then 0 s), and other tests measure the yield of a pass. The third tested only the deleted mechanism.

## Commands behind the staged backlog

The live command delay missed its target of 0.4 s at the 99th percentile, and varied from 0.2 to 0.8 s between runs. The workload here has eight of the field's backhauls, saturated both ways, 1,374 expedited commands and four gateway faults in 120 s.
All slow commands but a few were on the two geostationary backhauls, late by one round trip, and only during the first 30 s.

**Wrong guess:** the failovers. The cause was the spool being filled. At 8 Mbit/s, 0.4 % loss and 0.63 s, the ordered stream of updates nearly always has a hole, and a command waited behind it.

| Option | Verdict |
|---|---|
| Fill the spool more slowly in a pass | Even the uplink's own rate has a hole in a third of the round trips |
| A second sequence of updates | Recalls and epochs would need an order between the two |
| **A copy of the expedited entries in the urgent class** | The numbered updates stay the only source of truth. The station ignores a copy that does not continue its spool, or that follows its update |

| | Before | After |
|---|---|---|
| Live command delay p99, s | 0.78 | 0.35 |
| Geostationary commands over 0.4 s, away from faults | 48 of 226 | 1 of 226 |

Each is one run. The remaining slow commands were sent within a second of a gateway's kill.
