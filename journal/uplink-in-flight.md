# Uplink bytes in flight

**Problem.** The spacecraft kept 2 MiB beyond a hole, and dropped those too when more came. So each sender guessed whether to continue or to start again, and a wrong guess wasted a pass.
The guesses had grown into five records on the leader (`transmitted`, `unconfirmed`, the postponed presumptions, `unreportedBytes`, the saved progress), three fields of an update, and four kinds of rewind in the spool.

## Design

1. **The receiver keeps what follows a hole** (`link/reorder`), in memory and then in unsynced files with checksums in memory. Continuing is then always right. The bytes of streams whose opening is lost use the same buffer.
2. **The leader has one table** of stream and position. It is *protected* if one-way hops sent it with parity, and otherwise the guess at the end of a two-way pass. Every spool gets all of it whenever another station changes it.
3. **The retransmission deadline is an event,** not a time: a two-way hop's first feedback, or a one-way hop's idleness. Skipped entries join the ordinary round of repeats.
4. **The leader's cursor is cyclic** for an uplink-only contact. It starts after the table's position, and seals the skipped bytes when it has no new ones. Before, a live stream first crossed the backhaul from its confirmed position, while the radio idled.
5. **A piece with a report is never skipped** by a one-way hop, because two spools can put a FIN in different pieces.

Feedback still has one position for each stream. Lists of ranges proved unnecessary: once a hole is filled, the position jumps to the next one.

## Numbers

From `linkdriver`'s tests, at 2 Mbit/s unless stated.

| Case | Before | After |
|---|---|---|
| Two faded uplink-only passes of 40 s, then 15 s of a two-way one | 4.1 MB | 19.1 MB |
| 5 MB, a fade in the first pass, a second of 28 s | 2.7 to 3.0 MB | All |
| 3.6 MB in two passes of 10 s, the first without a backhaul | 2.1 MB | All |
| 7.1 MB without staging, in passes of 7.2 MB | 6.6 MB | All |
| 40 kB after a fade at 9.6 kbit/s, beside two writes a second | 4 kB | All |
| Two-way passes with both directions saturated, mean of 72 | 0.968 | 0.968 |

## What failed

- Without the spool's separate turns for streams with a guessed position, a handover idled for 0.12 s, and its yield fell from 0.970 to 0.964. They stay.
- Replaying a cut-off station's schedule from its last status overshot by 110 kB, and the next pass started beyond a hole. The parity of its open span was still to come, so a status now counts that.
- A timer on the progress of repeats mistook a long repeat for a starved one, and delayed a lone command by 4.5 s. The turn now follows from the gaps between writes.
- The turn passed its test, and delivered nothing on real processes. Each write there also changes a deadline in the stream's report, and that segment interrupted the repeat. Holding those for the turn gave 24 of 40 kB.
  The writes that had waited then shared one full block, whose five parity rows took 6 s. With small blocks in short spans, all 40 kB arrive.
- Deleting the preemption of repeats was not tried. At 9.6 kbit/s a command would wait for a part and its parity, about 3 s instead of 1.2 s.

**Cost.** The code grew, by the buffer. On a slow uplink-only pass, steady small writes wait up to 6 s for a turn of repeats. Delivery still waits for the repair of a hole, which a full pass has no time for.

## One account for all streams

**Problem.** Point 5 above, with commands and expedited bytes, made every pass repeat those pieces before any new one, without a limit ([passes-2](bugs/0.4-passes-2.md)). A two-way pass without a backhaul was missing from the table ([passes-4](bugs/0.4-passes-4.md)). The estimator replayed the passes by itself, and knew of neither.

| Question | Options | Chosen |
|---|---|---|
| Lost commands | Never repeating them leaves one behind a bulk backlog, and its successors with it. Always repeating them starves the rest | They keep their turn for 1/64 of the pass. A few commands behave as before |
| A skipped report | Repeating its piece costs up to 4 KiB for each stream that continues | The leader also seals the report alone. A two-way station with a gateway omits it: at 9.6 kbit/s it lowered a short pass's efficiency below its test's 0.965 |
| A cut-off two-way pass | No presumption wastes the next pass. A presumption alone repeated its margin: the next pass delivered 0.74 to 0.78 of its volume after two such passes, and it is wrong for a dead station | At first a presumption, until the station gives its own account. Now only that account: after a dead station, the presumption let a file expire that 0.4 delivered ([links-1](bugs/0.4-links-1.md)) |
| When a station counts as cut off | The transport's state stayed "connected" under total loss in the simulator | 2 s without a status |
| Estimates | The estimator's own replay of all passes | It starts from the logged table, and replays only the passes after the table's time |

**Result.** All 125 sequences of three passes (two-way or uplink-only, with or without a backhaul, or with a dead station) ran with four backlogs and two staging leads. Each working pass delivered at least 0.95 of its planned volume.

**Remaining.** A presumption is only in the leader's memory, so a new leader keeps it uncorrected. If no leader sees the end of a pass, the table lacks it, and the estimator still counts it.
Two cut-off uplink-only passes in one outage transmit the same bytes, because the second spool cannot hear of the first.

**Rolling upgrade.** These fixes log new fields, at which a replica of 0.4 exits. The hello has a new version, and a leader omits the fields while a gateway has the old one.
