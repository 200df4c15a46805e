# Bytes were delivered after their deadline

Status: open for the three cases under "What remains".

- **Found by:** a model that reviewed earlier reports.
- **Symptom:** A command on an established connection ran 20 s after its deadline. A payload's bytes with a lifetime of 15 s, saved between two restarts in a gap, arrived after 35 s.
  The second of three writes in a gap arrived 6 s late in either direction, and so did uplink bytes after a spacecraft's restart.
- **Cause:** The first lifetime started again on board, and the second at the restart. A report has only the deadlines of the oldest and newest bytes, so the others took the newest's. Nothing expires without a clock.
- **Fix:** The ground's reports carry deadlines, as the spacecraft's do. A spacecraft without a clock saves its uptime every 10 s, and the next process subtracts it from the deadlines.
  Each segment has the deadlines of its bytes (`link/deadlines.go`), which are committed before them. Without a clock, the rule for connecting a stream also applies to delivering its bytes.
- **Test:** `TestBytesOfAnEstablishedConnectionKeepTheirDeadlineOnBoard`, `TestLifetimeContinuesAcrossRestartsWithoutAClock`, `TestEveryByteCrossesTheLinkWithItsDeadline`,
  `TestP5BytesInTheMiddleOfATransferKeepTheirDeadline`, `TestBytesWithAShortLifetimeAreNotDeliveredWithoutAClock`.
- **Cost:** A stream that is being written sends more reports. Two new commands, a commit every 10 s while bytes wait on a spacecraft without a clock, and about 10 bytes in a segment.
  From a restart until the next pass, an upload with a short lifetime gets only its trickle ([recheck-2](recheck-2.md)).

## Slow writes

Beyond 64 marks, each new one replaced its predecessor until they were 1 % of the lifetime apart, which is 43 minutes by default. From revision 4 a stream keeps 192, and then drops the one whose neighbours are closest.
The largest error, for a byte every second and a lifetime of 72 hours:

| Writes | Before | After | Measured in |
|---|---|---|---|
| 85 | 22.6 s | 1.0 s, which is the rounding | Separate processes |
| 220 | | 1.9 s | Separate processes: the expected failure |
| 1,000 | 936 s | 7 s | `TestDeadlinesOfSlowWritesAreLateByAFractionOfTheirDuration` |
| 9,000, the longest gap | 2,000 s | 63 s | The same |

It reduces the error, and does not remove it. Such a stream has 3 kB of marks instead of 1 kB.

## What remains

| Case | Why |
|---|---|
| Downtime without a clock | A restart after a second and one after an hour leave the same disk. Waiting for the clock is exact, but for the default lifetime it would stop every stream at each restart in a gap |
| A late first time message | It bounds the time only to an interval. One end expires bytes early and the other late. The spacecraft asks again for up to 5 s; waiting longer would waste every pass on a path that is always that slow |
| Up to 1 % for a long series of small writes, in marks and in coarse merging | Exact deadlines take memory for each write, and a payload can write a byte every second for 72 hours on 2,048 streams. With bounded memory the choice is between refusing such writers, which coarse merging was added to avoid, an early expiry, and this. Storing the deadlines on disk with the bytes would be exact, and was not tried |
