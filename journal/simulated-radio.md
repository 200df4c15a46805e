# The simulated radio

## Problem

Yield is judged to a fraction of a percent, so the radio must not lose airtime itself. A full frame at 1.2 Gbit/s lasts 10 µs,
which no timer resolves.

## Design

A timer for each frame, and a token bucket refilled by a ticker, were rejected without being built: the first loses airtime when it is late, and the second
permits bursts above the link rate. The transmitter instead counts nanobits (bit/s times nanoseconds) in integers, and computes when each frame
ended whenever it next runs. Timers only decide when frames are delivered.

With the radio paused for 7 ms of every 17 and the rate halved in mid-pass, the frame count equals the arithmetic exactly: 18 at 2,400 bit/s,
6,252 at 50 Mbit/s and 14,969 at 1.2 Gbit/s.

Fades are a two-state Markov process in continuous time, sampled at the end of each frame, so an idle link costs nothing and a fade hits more short frames than long
ones. With a loss of 0.1 and fades of 3 full frames, two stations lost 0.107 and 0.104 of 150-byte frames, in runs of 31 (30 expected).

## Cost

`go test -bench Downlink ./internal/sim/channel`, over TLS on loopback, on a shared 32-core machine. The CPU figure is of one process with the radio
**and** all its spacecraft and stations. Every run delivered at least 0.999 of the link rate.

| Load | Setting | Cores |
|---|---|---|
| 1 link, 1.2 Gbit/s | `GOMAXPROCS=32` | 1.79, 1.69, 1.72 |
| 35 links, 50 Mbit/s | `GOMAXPROCS=32` | 6.57, 6.68, 6.79 |
| 35 links, 50 Mbit/s | `GOMAXPROCS=4`, delivery every 2 ms | 2.76, 1.92, 2.70 |
| 35 links, 50 Mbit/s | `GOMAXPROCS=4`, delivery every 5 ms, alternating with the row above | 1.91, 2.10, 2.40 |

The first guess for the 6.6 cores was garbage collection, but `GOGC=400` gave 4.35 in a single run, and the profile showed mostly TLS,
system calls and the Go scheduler. The radio's loop itself takes about 0.2 cores. Delivery every 5 ms saves about as much as the noise and adds 3 ms to each round
trip, so the interval stays at 2 ms.
