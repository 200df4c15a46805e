# The real edge in the simulator

## Problem

The worst faults were in the edge, which the simulator replaced with a model. The model lacked TCP, takeover, dial order, pacing and redialling.

## Options

1. **Run the edge's goroutines in a `testing/synctest` bubble** (built first, and removed). The runtime randomizes `select`, so a seed did not replay, and the model had to stay.
   A seed took 2 s of one core, without datagrams, cancellations or receivers that are off.
2. **Make the edge [a state machine](edge-loop.md)** (built). Every seed runs it, with package `tcp` on both ends of each connection, and replays exactly.

WireGuard remains a model, because its peers still use runtime timers, and its cryptography is costly. The MTU is 16 KiB, since the number of packets sets the cost of a run.
A wrapper around `shard.EdgeService` gives each stream the lifetime and priority that its seed drew, and keeps the model's checks of refusals, zero windows and rebuilds.

## Results

| | Model | Real edge |
|---|---|---|
| CPU time of seeds 1 to 60 | 68 s | 84 s |
| Bytes delivered in them | 306 MB | 322 MB |

1,400 seeds of all five classes and the regression seeds pass. The product needed no fix, but three rules changed:

- The last pass is 130 s longer. A spacecraft may wait that long before it resets a connection whose acknowledged bytes its disk has lost.
- A port refuses only during the fault phase, because the edge repeats a refused SYN until the deadline unless a client is waiting.
- A payload that aborts before its handshake is confirmed leaves no event. Its stream never leaves the spacecraft.

| Bug planted in the edge | Failing seeds of 24 |
|---|---|
| Bytes are acknowledged before their commit | 4 |
| A cut stream ends with a FIN | 20 |
| Sent bytes are reported as delivered | 9 |
| Unacknowledged bytes are not reported as in doubt | 0 |

The last needs a host whose ACKs are lost just before it vanishes.
