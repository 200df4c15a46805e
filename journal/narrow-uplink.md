# Heavy loss with a saturated, narrow uplink

**Problem.** At 30 % loss, 20 Mbit/s down and a saturated 9.6 kbit/s up, a pass of 60 s yielded about 0.5. The radio was rarely idle.

An uplink frame takes 1.25 s, so a round of requests takes about 3.6 s with its losses. A span needed up to five rounds, and a lane delivers in order.

The table has the mean of 8 seeds, with the production link and station in virtual time. Each row includes those above it.

| Change | Independent loss | Fades of 3 frames | 10 %, in fades | 1 %, in fades |
|---|---|---|---|---|
| None | 0.645 | 0.395 | 0.582 | 0.982 |
| A margin on second repairs; unrequested parity before the planned LOS, and while the lane is blocked | 0.684 | 0.533 | 0.860 | 0.970 |
| The station leaves segments in the hop while its holder is behind; rounds are timed by the measured gap between acknowledgements | 0.921 | 0.760 | 0.943 | 0.974 |
| Unrequested parity begins later at low loss | 0.921, worst 0.887 | 0.768, worst 0.606 | | 0.977 |

- **The main cause was not the code's strength.** A late repair completed 20 s of segments at once. The station's memory holds 4 s, so it evicted the rest, which then crossed the radio again.
- **The spacecraft times the end of a pass itself,** from its permit. The station's notice is a message on the same slow uplink, and arrived after LOS. It still covers an edit of the plan.
- **The cost** is 0.005 of a 60 s pass at 1 % loss on such an uplink, for the parity of the last 2.5 s.
- **With fades the target of 0.9 is missed.** A fade of 3 frames silences this uplink for 3.75 s on average, and some for 15 s.

Not built, by calculation: parity with every span would cap the yield at 0.84, because a group of 128 blocks needs a margin of 15 %.
A code over 4,096 blocks needs 5 %, but loses half a span at LOS, and a new format.
