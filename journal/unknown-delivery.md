# One-way passes after unknown delivery

**Problem.** A stream is delivered in order, and a one-way pass brings no answer. So the sender of the next one may not know whether the earlier bytes have arrived:
after a [fade](bugs/old-29.md), a [slow backhaul](bugs/0.4-passes-12.md), or a silent station that may be [dead](bugs/0.4-links-7.md) or [cut off](bugs/0.4-links-3.md).

## The bound

Let the earlier pass have bytes P, and let N be the later ones. The sender's inputs are the same whether P has arrived or not, so it sends the same transmission T, of V bytes, in both cases.
If a receiver without P gets x bytes of P from it, then I(T; P) >= x. If a receiver with P gets y bytes of N, then I(T; N | P) >= y. Their sum is I(T; P, N), which is at most V. So **x + y <= V**.

That holds for any code, so the earlier guess that a code across passes would serve both cases was wrong. Each byte that repairs a possible hole is taken from the pass in which there was none.
A code only saves the sender from guessing where the hole is. What remains is to choose which case pays, and to bound the loss.

## Uplink

The leader knows when delivery is in doubt, so ordinary passes need not pay. The table has the MB in order on board after each of three passes of 2.1 MB that follow a silent station's uplink-only pass.

| Policy | Dead | Cut off |
|---|---|---|
| Presume until the station answers, as in 0.4 | 0, 0, 0 | 4.1 after the first |
| Presume nothing | The first pass delivers the oldest file | 2.1 after the first |
| **Continue for one pass, then repeat** | 0, 4.1, 6.2 | 4.1, 4.1, 6.2 |

The last loses nothing that 0.4 delivers in the first pass, and gives the station the most time to answer. A two-way pass in between ends the doubt at no cost.
Half of each pass for either case was not built: it wastes as much in total, and lets the file of [links-1](bugs/0.4-links-1.md) expire.

**What failed.** Repeating at once when the station answers during a later pass. That pass's statuses lag by a span of parity, and restored the position beyond the hole: 20 streams had 2.5 MB instead of 4.0.
Waiting for the end of that pass then [stalled a chain of adjacent ones](bugs/0.4-passes3-2.md), so those statuses now only move the position at which to resume. Without the position at which to resume, the repeat would be followed by a second one, of the bytes after it.

## Downlink

The spacecraft sees no sign of a fade or a slow backhaul, so every receive-only pass would pay. A carousel was built, which gives a fixed share of a busy broadcast to unconfirmed bytes, oldest first.
The commit "Try a carousel of unconfirmed bytes in broadcasts" has it and its benchmark, and "Remove the carousel of broadcasts" follows it.

The table has the MB in order on the ground after 2, 4 and 6 passes of 20 s at 4 Mbit/s, with one stream, on the virtual clock. Only the first pass has a fault: a fade of 1 s in its middle, or a backhaul of 2.5 Mbit/s.

| Share | No fault | Fade | Fade, with a recorder | Slow backhaul |
|---|---|---|---|---|
| **None** | 16.7, 33.0, 49.3 | 4.0, 4.0, 4.0 | 4.0, 4.0, 4.0 | 6.2, 6.2, 6.2 |
| 1/8 | 14.7, 28.9, 43.0 | 3.8, 3.8, 5.0 | 3.8, 3.8, 43.0 | 6.2, 6.2, 6.2 |
| 1/4 | 12.9, 25.0, 37.0 | 3.5, 6.6, 6.7 | 3.5, 25.0, 37.0 | 6.2, 6.6, 6.7 |
| 1/2 | 9.3, 16.9, 24.7 | 4.5, 8.9, 9.1 | 9.3, 16.9, 24.7 | 9.3, 16.9, 24.7 |

It was not kept. A hole at half of a pass needs 1/(2 * share) further passes, so a share that acts before the next two-way pass costs a quarter to a half of every healthy one.
Without a recorder the bytes after the hole are gone too, and the stream advances at most at the share's rate. With a half, the new bytes fit the slow backhaul.

The repeats that cost a healthy pass nothing already exist: in idle airtime, and when half of a range's lifetime has passed.
A second reader agrees with the bound, and with leaving old-29, passes-12, links-3 and the rest of links-7 open. It rules out only a repair that is free, and only while the sender knows nothing of the earlier pass.
The ground does know of a hole in a downlink, so an uplink-only pass in between could name it. That was not tried.

A longer code would raise the fade that a pass survives, and needs a new broadcast format. It cannot repair a loss above its share of parity either.
