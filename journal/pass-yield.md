# Yield on passes that nobody tuned for

## Problem

The standard workload yielded 0.978, but an audit's workloads with short passes yielded 0.58 to 0.84. To find out why, 20 spacecraft
each got one unusual link or traffic pattern, and passes of 30, 15 and 50 s. The radio's own record splits each pass's yield into three
factors: the share of time in which it transmitted, the loss that occurred, and the share of the received bytes that the payload read.

**The low figures were reproduced by paced pushes alone.** A push that is paced below the link's rate always has a byte in transit, so
the whole pass counts as backlog. At half the link's rate the yield was 0.55, and the payload read 96 % of what the radio carried.
Nothing else was offered, so nothing can be gained. The audit's own runs were not analysed again. The first guess, waits for commits
with thousands of small streams, was wrong: the radio was busy for 99 % of those passes.

The other patterns lost up to 12 points, mostly at the two ends of a pass.

## Changes

`BenchmarkShortPasses` in `internal/node/linkdriver` runs two passes of 15 s (60 s at 9.6 kbit/s) in virtual time. It reports *efficiency*: yield with
the loss that occurred in place of the expected loss. Each row is the mean of second passes over 20 seeds, with only that change disabled.

| Change | Case | Without | With |
|---|---|---|---|
| Frames in flight at LOS wait for the next pass's first acknowledgement. They were all repeated, although most had arrived | Typical | 0.972 | 0.984 |
| | 300 ms of delay | 0.955 | 0.988 |
| The station gets one backhaul round trip of released bytes before AOS | Typical | 0.980 | 0.984 |
| | 150 ms of backhaul delay | 0.962 | 0.984 |
| The last frame is shortened to end before LOS | 9.6 kbit/s | 0.954 | 0.974 |
| A header of 2 bytes instead of 5 | Typical | 0.982 | 0.984 |
| Frequent small writes are joined while other traffic waits | 40 streams, 62 bytes a write | 0.937 | 0.975 |

These were measured in other ways:

| Change | Figure | Before | After |
|---|---|---|---|
| Specifications are sent as templates (5 seeds) | Efficiency with 500-byte streams | 0.914 | 0.950 |
| The handshake's response has the received offsets | New leader to new uplink bytes, at a 174 ms round trip | 0.63 s in the slower direction | 0.33 s up, 0.47 s down |
| A busy uplink acknowledges once (4 seeds, with the shorter header) | Uplink yield, 64 kbit/s up and 50 Mbit/s down | 0.956 | 0.968 |
| The receive buffer grows with a slow return link (4 seeds, with retransmitted acknowledgements) | Downlink yield, 9.6 kbit/s up and 20 Mbit/s down | 0.32 | 0.955 |
| Streams of up to 1 MiB share with their customer's older file | Time for 100 kB beside that file | The file's own | 0.98 s |

**A change that first made things worse.** Single acknowledgements were at first repaired by listing the old ranges again. At 10 % loss they had left the
history of 256 ranges by then, and the downlink fell from 0.74 to 0.52 (64 kbit/s up, 50 Mbit/s down). No case had combined high loss with that asymmetry.
A lost acknowledgement is now retransmitted as it was, and the next 16 are repeated. With the larger buffer that gives 0.93, and costs the uplink 0.8 points.

**Why short streams share instead of going first.** Shortest first minimizes the mean delay, but a steady flow of 500 kB uploads would then keep a
firmware image from ever finishing. Half of the customer's bytes at most doubles the time of either. This was reasoned, not measured.

## The last round trip of a pass

No retransmission arrives in it, so a lost frame holds the bytes behind it until the next pass. `f986278` adds two remedies, and `afa771c` removes them.
*Repetition* sends half as many bytes twice. *Parity* ends the pass with the Reed-Solomon code of receive-only passes.
Cells give the mean of first passes, the mean of second passes, and the worst second pass, over 40 seeds.

| Case | Retransmission alone | Repetition | Parity |
|---|---|---|---|
| 120 ms round trip, 1 % loss | 0.974, 0.983, 0.968 | 0.964, 0.973, 0.973 | 0.971, 0.980, 0.977 |
| The same at 20 Mbit/s | 0.968, 0.984, 0.968 | 0.965, 0.974, 0.974 | 0.972, 0.981, 0.981 |
| 660 ms, 1 % | 0.933, 0.984, 0.941 | 0.912, 0.956, 0.955 | 0.930, 0.972, 0.920 |
| 300 ms, 10 % | 0.941, 0.975, 0.909 | 0.943, 0.964, 0.930 | 0.947, 0.976, 0.951 |
| 256 kbit/s for 30 s, 10 % | 0.968, 0.977, 0.963 | 0.965, 0.971, 0.965 | 0.963, 0.969, 0.961 |
| Fades of 60 frames, 3 % | 0.967, 0.978, 0.853 | 0.958, 0.970, 0.920 | 0.963, 0.975, 0.849 |

**Retransmission alone stays.** The spacecraft keeps the bytes behind a hole, so they count in the next pass, and no airtime is wasted. Parity raises the worst
typical pass by a point, but lowers the mean of second passes in five of six cases, and needs the receiver to keep every recent frame. On a seven-minute pass, both
effects are below 0.05 points. Expedited commands keep their two repeats.

## What remains

| Loss | Size | Why it stays |
|---|---|---|
| Framing | 23 of 1,500 bytes | 16 are the authentication tag. A tag of 12 would gain 0.27 points, and depart from Noise |
| Acknowledgements and reports | About 0.1 % at 2 Mbit/s, 1 % at 64 kbit/s | The downlink needs them |
| Handshake | One round trip in the first pass, and at each change of leader | Data in the first message would have no forward secrecy |
| A hole at LOS | Up to a round trip or two, regained in the next pass | See above |
| Chance | At 1 % loss, 15 s passes at 2 Mbit/s lost 0.4 to 1.9 % | The integral uses the expected loss |
| Each stream | About 35 bytes to open and close: 0.94 with streams of 800 bytes | |
| Each datagram | 28 bytes of IP and UDP header: 0.93 to 0.95 where datagrams of 470 bytes take most of the link | Header compression was not built |
| Held-back bytes | 512 for each unfinished stream at LOS, regained in the next pass: 4 % of 30 s at 9.6 kbit/s | They keep servers from timing out |
| A planned rise of the rate | Under one backhaul round trip for each | The gateway waits for the station's announcement |
