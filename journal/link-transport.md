# A transport for short passes

## Problem

A pass has 2 Mbit/s up and 50 Mbit/s down for a few minutes. The uplink is the scarce direction, and it also has to
acknowledge the downlink.

## Options

Goodput in % of the link rate, both directions busy, on an emulated link with a 120 ms round trip and 1 % random
loss. Medians of three 30 s runs, made with prototypes before this implementation.

| Transport | Down | Up | Uplink spent on acknowledgements (download alone) |
|---|---|---|---|
| CUBIC in WireGuard | 2 | 55 | 2 |
| BBR in WireGuard | 74 | 61 | 44 |
| quic-go | 3 | 68 | 1 |
| KCP without congestion control | 52 | 47 | 25 |
| quic-go patched to a fixed rate | 90 | 71 | 31 |
| The same, with acknowledgements on a timer | 90 | 92 | 2 |
| Paced selective repeat | 93 | 93 | 1 |

Two changes matter, and each fixes one direction: a known rate instead of congestion control, and acknowledgements on
a timer. TCP also stayed silent for a median of 59 s after a 120 s outage. Patched QUIC was about as fast as the
prototype, but needs a fork, and its stream state would still be lost with the gateway. So the link is a small
protocol whose only durable names are custody's offsets.

## What the first tests found

The first version reached full yield on a healthy link, and failed in most other conditions. These figures come from
`internal/node/linkdriver`, which runs the real station and radio in virtual time over a model of custody. Each is one seed.

| Condition | Before | After | Cause and change |
|---|---|---|---|
| A station stops receiving uplink batches, with a second in view | 0.02 of the uplink | 0.93 | Lost batches counted as backlog for ever, so nothing more was sent, and a repeated acknowledgement had cleared the stall timer. One frame is now sent regardless, and the timer follows the oldest unanswered frame |
| The spacecraft pauses for 400 ms every 3 s | 0.888 | 0.981 | Frames timed out although they had arrived. While later frames follow, the timeout is three times longer |
| Handover from 10 ms to 120 ms of delay | 25 needless retransmissions | 0 | The new route inherited the old round trip |
| Backhaul of 4 Mbit/s behind a 10 Mbit/s downlink | 0 in both directions | 0.95 of the backhaul, 0.97 of the uplink | See below |
| Command at AOS, session established | 0.189 s | 0.135 s | Bulk bytes released in the previous pass filled the radio's queue during the command's commit. They now wait for it, for at most 40 ms |
| The same at 64 kbit/s after a 2 Mbit/s pass | 17 s | under 0.6 s | Released bulk bytes blocked all further releases. Only bytes that a stream would not overtake count now |
| A report whose `After` exceeds 2^62 | frame rejected | accepted | A stream number was checked against the limit for offsets |

The longer timeout alone made one case worse. Data that arrived before its stream's first report was not acknowledged,
so one lost opening frame cost 165 frames, and a 30 s pass fell from 0.978 to 0.920. Holding such data until the
report arrives restored 0.974, and costs one retransmission.

With all changes, the worst of three seven-minute passes (57 ms, 1 % loss in fades, both directions saturated) yields
0.979 up and 0.980 down. The framing limit is about 0.982.

## A slow backhaul

Without a limit, the station's queue grew until every frame reached the gateway after its deadline, so no
acknowledgement ever returned. A window computed from the round trip did nothing by itself, because it got no samples.
Stopping data after three silent timeouts raised utilization to 0.55. The rest was oscillation: the window settled just
below its target delay, was removed as unnecessary, and the queue overflowed again. Keeping it for 6 s after the delay was
last above half the target gave 0.95.

## Not done

- Commands are not given to the station before AOS. It would save about a backhaul round trip, but a failed pass would
  then leave them `unconfirmed` instead of `expired`.

[pass-yield.md](pass-yield.md) covers the last round trip of a pass, and the bytes that a new leader used to repeat.
