# Receive-only passes

## Problem

Without an uplink nothing is retransmitted, and custody saves bytes in order only. So each stream stopped at its first
lost frame. A second receive-only pass started again from the last reported offset, and yielded 0.0003 even without loss.

## Options

- Keep the bytes after a hole in memory: 2.6 GB for one pass. Not built.
- Let custody store sparse ranges: the best use of the radio, but no byte after the first hole reaches the customer before
  the next two-way pass, and every custody invariant would have to allow holes. Not built.
- Forward error correction. It lowers goodput on a two-way link, so it is used only without an uplink.

Downlink yield of a seven-minute pass at 50 Mbit/s, with fades of 3 frames on average (`BenchmarkPassYield`; the worst
of three seeds without parity, one seed with it). Yield excludes the lost airtime, so it rises with the loss.

| Loss | Without parity | With parity |
|---|---|---|
| 1 % | 0.007 | 0.857 |
| 5 % | 0.001 | 0.893 |

## Choice

A pass has about 1,500 blocks, and one failure stops its streams, so the code has a wide margin: 20 parity frames
for 128, in 8 interleaved groups, which takes 13.5 % of the link. Groups of that size stay within GF(2^8).
Small blocks get at least 4 parity frames, which raised the delivery of isolated 3 kB streams at 3 % loss from 0.95 to 1.

Calling the library's `Reconstruct` at both ends was shorter, but spent over half of the coding time deriving parity rows.
The sender now calls `Encode`, and the receiver `ReconstructData`.

The spacecraft does not know when LOS comes, so it sends the last block again in the next pass and continues from
there. That raised the second of two 20 s passes to 0.79. The cost: if the ground missed the first pass, the second is
of no use to the same streams. At 30 % loss nothing is repaired, and the next two-way pass delivers everything.
