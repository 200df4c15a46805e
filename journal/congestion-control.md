# Congestion control that tolerates loss

**Problem.** Cubic takes every loss for congestion: at 150 ms and 1 % loss it carried 0.8 of 50 Mbit/s. Kernel BBR ignores loss, and so left a Cubic flow
3.8 Mbit/s of a 20 Mbit/s path. BBR's third version backs off from 2 % loss, which is inside the range that a backhaul must bear. The node transport and the edge's
TCP sender need one controller that does neither.

**Decision.** BBR's rate sampler and probing, under a ceiling that follows Cubic. Loss lowers the ceiling only if the round trip shows a queue and the loss is three standard
deviations above that measured without a queue, or if it is above 15 % for two rounds.

## Steps

All figures are from the package's tests, in virtual time: one seed, a drop-tail queue, and a Cubic flow that starts 5 s earlier. A path is rate in Mbit/s, round trip and queue in ms.

| Change | What it fixed | Before | After |
|---|---|---|---|
| Random loss is counted for each packet, only while the round trip is not raised | Meant for the next row, and did nothing there. Second of two own flows, 20/300/100 | 0.21 | 0.39 |
| An empty queue lifts the ceiling only once Cubic's curve is back at its peak | Cubic's share, 20/80/25. Each of its reductions had emptied the queue, and probing took the space | 0.07 | 0.49 |
| A probe ends after one round without growth, and cruising lasts 6 rounds, not 4 | Loss that a lone flow causes, 50/80/3 | 8.9 % | 5.8 % |
| Beside a standing queue, the window covers that queue | Own share, 20/40/400 | 0.06 | 0.29 |
| The minimum round trip lasts 5 s, not 10 | Utilization in the 15 s after the round trip quadruples | 0.18 | 0.50 |
| A reduction starts from the ceiling, not from a flight that pacing had held lower | Own share, 50/150/100 | 0.21 | 0.29 |
| Heavy loss on an empty path must last two rounds | Lag of a 50 Mbit/s stream at 30 ms, with 2 % loss in bursts of 30 | 1.19 s | 0.07 s |
| A probe's first round adds at most 40 ms of queue | Loss that a lone flow causes, 4/1500/100 | 2.7 % | 0.0 % |
| The pacing rate makes up for random loss only while the round trip is minimal | p95 of an urgent message's added delay, 4/300/100 with 2 % loss | 177 ms | 30 ms |
| A reduction's floor uses the delivery rate of the whole flight, not that at the first loss | Worst goodput of nine runs in the first 10 s, 20/600/100. A real pass's downlink yield went from 0.86 to 0.93 | 0.31 | 0.81 |
| After congestion of less than a round, the next probe may lift the ceiling | Utilization at 400/180/30, with a stall of 70 ms every 700 ms | 0.76 | 0.87 |

The urgent message's delay took two wrong guesses, both about probing. A trace of each round showed that cruising was 2 % too fast, so the sender built a queue and took it for a competitor's.

**Without gain.** Backing off to 0.9 or 0.8 of the bandwidth-delay product did not raise Cubic's share at 20/80/25, and cost a lone flow up to 4 %.
Draining for 4 rounds instead of 2 cut the own share at 20/20/100 from 0.38 to 0.23.

## Result

A lone flow uses 0.99 of every tested path with up to 2 % loss, and 0.95 with 10 %. Beside Cubic its share is 0.22 to 0.51 on seven paths, so it errs toward yielding.
On long paths a late starter needs minutes to reach half, because the ceiling grows only as Cubic does. Over real sockets at 20/80/100, it took 7.3 Mbit/s and kernel Cubic 11.8.

**The initial rate.** From 10 packets, a geostationary path needs 8 round trips, or 5 s, to reach 50 Mbit/s. Node connections therefore start at 80 Mbit/s, and return to that after
10 rounds without a backlog. On a slower path this loses most of one round trip's packets, once for each such start. A packet train could bound it, and was not built.

## A process that lacks CPU

A sender that ran for 20 ms of every 100 sent a fifth of its pacing rate, measured that as the delivery rate, and paced at it. In virtual time it fell to 0.008 of an offered 30 Mbit/s, and was
still at 0.01 a second after it ran freely. A receiver that stopped for 400 ms of every 500 cut a 20 Mbit/s path to 0.04, because the window did not cover the pause.

The pacer now makes up for 40 ms of lateness at four times its rate, and marks the samples app-limited beyond that. The window covers aggregated acknowledgements. The two cases give 1.0 and 0.36.
On a real cluster, one run each at a load of 100, a pass whose station was stopped for 80 ms of every 100 had a downlink yield of 0.50 before and 0.98 after. With all three gateways
stopped in that way it had 0.98 before and after, and no connection closed.

## Jitter

On separate machines, gateways 30 ms apart stayed at 11 to 150 Mbit/s of more than 400. Their hosts added 3 to 30 ms for whole rounds, which looked like a queue, so each random loss counted as congestion.
Jitter that starts at 0 did not reproduce that (0.73 to 0.99), because some sample of each round was minimal. The table has 200 Mbit/s, 30 ms, and loss from 0.0001 to 0.01.

| A queue is a delay above | Jitter of 3 to 10 ms | 9 to 30 ms | Cubic's share, 20/80/25 |
|---|---|---|---|
| 4 ms (before) | 0.11-0.88 | | 0.51 |
| 12 ms (`8edf5a6`) | 0.96-0.99 | 0.02-0.98 | 0.51 |
| 12 ms, but below 35 ms only loss above 1.5 % counts | | 0.89-0.98 | 0.22 |
| 35 ms once a longer delay has been seen | | 0.02-0.99 | 0.51 |
| 35 ms | | 0.96-1.00 | 0.08 |
| 35 ms, or 12 ms for 20 s after such a delay came with loss above 1.5 % (`747a90c`) | | 0.96-1.00 | 0.33 |

With 21 to 70 ms of jitter and a loss of 0.0001, a flow still got 0.43 to 0.96. The window was the wrong guess: without loss it had 0.95. Loss below 1.5 % now counts only above three quarters of the
highest recent delay, which gives 0.95 and changes no share. A threshold from the variation between rounds gave Cubic 0.27 at 20/80/100. After real congestion, so much jitter still means Cubic's slow recovery.

A ceiling now also ends after 20 rounds without a queue. Two seconds after a path's rate rose fivefold, a flow had 0.37 to 0.88 of it, and now has 0.62 to 1.0.

## Restarts

- After a start at 80 Mbit/s had lost most of a flight, the samples stayed app-limited until that many bytes had been delivered, so startup began again. Lost bytes now count, and startup does not return within 20 s of a full path.
- A station's idle sessions take the rate of its saturated one. After a gateway kill, a download at 20/600/100 stalled for 3.24, 3.30 and 2.58 s at `5e3f4a6`, and for 2.30, 2.85 and 2.26 s afterwards, with that day's changes to the link.
- Three sessions of one station that share 20/600/100 get 0.81 to 0.86 together, where one gets 0.92. Giving each the sum of their rates made it worse (0.80 to 0.84 against 0.84 to 0.88, with shifting demand).

## One lost packet at a failover

On separate machines, a log of each path's state showed the window falling from 4 MB to 0.4 MB in the second after a gateway's fault, and the rate from 29 to 5 MB/s, for 5 to 15 s. One packet had been lost, on a path that loses one in 10,000.
The busy hosts had raised the round trip from 35 to 140 ms, so it looked like a full queue. Three standard deviations above an expectation of 0.05 packets are less than one packet.

| One lost packet is no congestion | Worst of 12 seeds: utilization after such a delay | Own share beside Cubic, 20/80/25 |
|---|---|---|
| Never (before) | 0.17 | 0.689 |
| Always | Over 0.6 | 0.725, over the test's limit |
| If the path has shown random loss | 0.96 | 0.708 |
| **The same, unless its buffer is shallow** | 0.96 | 0.689 |

Four fifths of all reductions in that run had another cause: a burst of loss about every 10 s on each path. The emulated network's TCP connections used the machines' BBR, so they now select Reno. That [removed about a third](time-budget.md#the-stalls-at-a-fault) of those bursts.
