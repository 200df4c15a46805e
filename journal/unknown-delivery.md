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
A stream with later bytes now waits for the end of that pass. Without the position at which to resume, the repeat would be followed by a second one, of the bytes after it.
