# Downlink segments and their holders

**Problem.** A pass carried only what its backhaul did at that instant: 0.25 of the radios' capacity on an imaging load, and nothing in an outage.
Downlink bytes were segments of the session. Their key ended with the leader, the replay window rejected them after 8,128 newer ones,
and the spacecraft sent a segment again as soon as a later one had a receipt. So nothing at a site could hold them.

## Design

1. **A data segment** has one range of one stream, a label outside the seal (`internal/segment`), and only what never changes: bytes, their deadlines, the opening and the end.
   Its key comes from the process's secret, the ground's recovery epoch and a random salt of the ground. There is no replay window; ranges are deduplicated.
   Streams with at most 4 KiB to send still share the session's segments with their reports while a gateway is reachable, so commands keep their latency.
2. **A holder** is a recorder, or else the station's memory. It keeps a segment until a gateway says that it is committed.
3. **Gateways subscribe** at holders, with credit. A gateway buffers nothing out of order: it drops a segment that it cannot use, and rewinds the stream at the holder.
   A new leader, a client that changes gateway, a slow client and a hole are all a rewind.
4. **The spacecraft has one table** of range, holder and deadline. The holder's receipt is the hop's acknowledgement, and the recorder's tag in the station's state.
5. **Losses are found by claims.** The spacecraft sends its table down. The leader asks the reachable holders, and answers only with what must be sent again.

## Options

| Question | Chosen | Rejected |
|---|---|---|
| Who lists the held ranges? | The spacecraft, on the downlink. The uplink carries only losses | An inventory on the uplink: 2,048 files take 25 s of 9.6 kbit/s |
| Receipts | The hop's acknowledgements, which cost nothing | A list of ranges from the station. It would be no more trustworthy |
| Credit | For each subscription | For each stream: a round trip before every file, and no bound on thousands of small ones |
| A gap at the holder | It sends across the gap until it is rewound | Waiting for the leader's position: a round trip whenever a stream changes between session and data segments |
| Rollback detection | A data segment gives custody a *partial* report: opening, a lower bound of the length, the end | Its whole report: `mergeReport` takes an old one for a rollback. No length at all: a stream could not end without a pass |
| A stream that the ground has paused | With a recorder it is sent, behind its customer's others | Leaving it on board: a pause from the last pass would idle a whole pass without a backhaul |
| Usage | Each stream has its carrier | One source for the queue: two recorders hand over at once, hours after their passes |

## What went wrong

- **A stream on an old disk stayed on board for ever** (simulator seed 250000000000). The ground had archived it, dropped its segments as finished, and had no whole report to answer with a close. A claim on an ended stream now causes that close.
- **A report can be older than a data segment** that was sealed after it, because they take different lanes. Custody then saw a lower length, which means a rollback. The leader completes such a report from what the same process's segments have said.
- **A new subscription at each handshake** made a leader change take 2.5 s on a backhaul of 540 ms, where the test allows 1.7. The key does not change then, so neither does the subscription.
- **A client's gateway that could not hear the station** kept its streams for 3 s, until the offer lapsed. It now lists streams only within a second of a delivery.
- **A recorder that swallows segments got every repeat,** which strands bytes at a site that has no other. The spacecraft bypasses it after the second loss.
- **A recorder that claimed every range hid the loss of one in the station's memory** (simulator seed 750007100013), for half of its lifetime, because a verdict accepts any holder's word. Idle airtime now repeats such a range after 30 s.
- **Broadcasting whenever no station answers** would have deleted the announcements of receive-only contacts. But if the listener starts 15 s after the fade, the stream's first bytes go to nobody, and the ground can use nothing: 0.00 of the pass instead of 0.85.
  So the spacecraft only presumes a listener until the first station has answered.

## Results

On 8 cores, with the data on a tmpfs. One run each.

| Workload | Uplink yield, mean and worst | Downlink yield | Gateway CPU |
|---|---|---|---|
| `field` without recorders, first 240 s, every downlink saturated | 0.982, 0.979 | 0.974, worst 0.909 | 12.6 s/GB |
| `link-fast` without a recorder | 0.978 | 0.979 | 4.7 s/GB |

`BenchmarkGigabitDownlink` fell from 0.963 to 0.855, because a holder gave a path of unknown rate 4 MiB every 32 ms. With a refill every 8 ms it is 0.969.

## Recording at a slow site, or waiting

`imaging`, seed 1, without recorder faults, into the inbox. One run each.

| Policy | Radio yield | File age p90 | Expedited delay p99 |
|---|---|---|---|
| Always record. A busy pass repeats only urgent ranges that wait at another site (chosen) | 0.953 | 120 s | 7.1 s |
| Always record. Every pass first repeats all that waits at other sites | 0.907 | 129 s | 4.6 s |
| Wait: send at the backhaul's rate, and record only without a gateway | 0.319 | 210 s | 111 s |

The run that waited also broke P5 in one pass, at a site whose recorder was still sending what it took in an outage. The cause was not examined.
Waiting is worse even for the age, because the backhauls then idle between passes. Repeating everything spends airtime on bytes that would have arrived anyway.
This load keeps every radio busy. With idle airtime the first two are the same policy.

## Repair on the hop

In virtual time, with the production link, station and radio.

| 30 % loss, 20 Mbit/s down, 9.6 kbit/s up, 60 s; median of 12 seeds | Idle uplink | Saturated uplink |
|---|---|---|
| Before | 0.30 | 0.27 |
| Parity for the repairs that will be lost, and requests six times as often from an idle uplink | 0.94, worst 0.26 | 0.40 |
| Also repeated welcomes, and quicker hellos from an idle uplink | 0.94, worst 0.79 | 0.50 |

On real processes with an idle uplink (`downlink-3`), the yield rose from 0.20 to 0.97.
On three seeds, the additional parity alone raised the mean from 0.23 to 0.48. The quicker hellos were then removed, and the median of three seeds stayed at 0.93.
A saturated uplink of 9.6 kbit/s stays far below the target of 0.9: its frames take 1.25 s, so a request waits for 2.5 s, and one lost frame doubles that. [Narrow uplink](narrow-uplink.md) continues from there.

A lane delivers in order, so a loss that cannot be repaired before LOS wastes all that follows. That is 0.15 to 0.6 s of each pass.

| Unrequested parity, passes of 10 s at 1 % loss in bursts of 3, mean of 6 to 10 seeds | 500 Mbit/s | 220 Mbit/s |
|---|---|---|
| None | 0.950 | 0.954 |
| In the last 0.4 s | 0.960 | 0.963 |
| In the last 0.7 s | 0.972 | 0.971 |
| From the station's notice of LOS, 0.9 s before it (chosen, because it needs no timer) | 0.970 | 0.970 |

It takes about 11 % of that time. In a pass of ten minutes, gain and cost are both below 0.1 %.

## Gigabit passes

One pass of 10 s at 1 % loss, without a backhaul, on 8 cores and a tmpfs. The yield is the size of the recorder's files, so it includes labels and tags. One run each.

| Radio | Yield | Spacecraft's loop | Station's loop | Spacecraft's peak RSS |
|---|---|---|---|---|
| 5 Gbit/s, with parity for every loss | 0.20 | 97 % | 45 % | 1.5 GiB |
| 5 Gbit/s | 0.69 | 99 % | 44 % | 760 MiB |
| 3.2 Gbit/s | 0.96 | 88 % | 43 % | 860 MiB |

In the first run the simulated radio lost 26 % of the bytes, probably because its queue to the station overflowed. A block of parity costs each end 128 multiplications, so the spacecraft spent 4.2 of 8 s on it.
The receiver now requests a long run by name. In a test with a fade of 4,000 frames, the repairs fell from 8,517 frames to below 4,400: a span that was wholly lost used up its rows, and was then sent again.

The target of 5 Gbit/s is missed. The payload was still writing in these passes, which took about 2 s of the loop's 8. Sending took 4.7 s for 3.5 GB, of which 1.7 s are two encryptions and 1.4 s two copies.
[Gigabit passes](gigabit-passes.md) continues from there.
