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

## Other seeds

Those eight seeds were lucky. Forty new ones had a mean of 0.77 at independent loss, and a real pass missed 0.8 in one run of eleven. Frame traces of the worst seeds showed where the time went.

| Cause | Cost | Change |
|---|---|---|
| A lost hello was repeated after 2.5 s, with useless full frames between. After 5.75 s the spacecraft took the pass for a receive-only one, and broadcast with too little parity. The holes then blocked the streams for several rounds | 10 to 45 s | A hello every 0.4 s. The timeouts for a silent station allow a fade of 12 uplink frames |
| The station's state was lost with the first hello, and each attempt to repair it needed three frames in a row | Up to 15 s | A repeated hello carries it |
| After a lost welcome the station could read nothing until the next, and the first span ran out of parity rows | A stall at the window | The welcome is repeated every four frames until an acknowledgement arrives |
| After two lost acknowledgements, the next one left out most requests, as if their repairs were on the way | One round | A slow link repeats all requests |
| The final margin began 18 s before LOS for repairs, and 8 s before it for new spans. A longer fade still left spans without one | 0.02 in excess parity, and up to 15 s at LOS | Both begin when the remaining airtime just suffices for what is unacknowledged |
| The normal approximation gave a deficit of 1 too few rows, and one fade took all of them | Not measurable alone | A correction for skew; the spans take turns |

| Each row includes those above it; 24 to 40 seeds | Independent loss | Fades of 3 frames |
|---|---|---|
| Before | 0.779 | 0.723 |
| Timeouts | 0.863 | 0.801 |
| Hellos | 0.873 | 0.799 |
| State and welcome | 0.916 | 0.844 |
| Skew and turns | 0.902 | 0.842 |
| The same at 6 Mbit/s, where each seed fixes the uplink's fades, so that rows compare | 0.907 | 0.826 |
| All requests; margins counted from the last request | 0.906 | 0.836 |
| Margins by the remaining airtime | 0.928 | 0.868 |

The first five rows have a standard error of about 0.02, because any change alters which frames are lost. `BenchmarkNarrowUplink` then ran on 40 seeds that had not been used:

| Mean; median; worst | Before | After |
|---|---|---|
| 30 %, independent | 0.772; 0.830; 0.20 | 0.924; 0.938; 0.80 |
| 30 %, in fades | 0.660; 0.733; 0.11 | 0.877; 0.893; 0.63 |
| 10 %, in fades | 0.906; 0.940; 0.57 | 0.936; 0.958; 0.78 |
| 1 %, in fades | 0.966; 0.976; 0.71 | 0.980; 0.981; 0.97 |

`BenchmarkShortPasses` did not change. One seed of `BenchmarkExtremeLinks` lost 0.001 at 1.2 Gbit/s, and gained 0.017 at 25 % loss.

**With fades the target of 0.9 is still missed.** A fade of 3 frames silences this uplink for 3.75 s on average, and some for over 20 s. In the paired seeds the radio idled for 0.035 of the pass,
mostly in a fade at AOS, before which the spacecraft has no hop. Margins took 0.033 beyond the loss, and 0.048 was incomplete at LOS or parity that no acknowledgement had yet counted. Framing takes 0.015.
The first and third are costs of each pass, so they weigh less in one of several minutes.

Not built, by calculation: parity with every span would cap the yield at 0.84, because a group of 128 blocks needs a margin of 15 %.
A code over 4,096 blocks needs 5 %, but loses half a span at LOS, and a new format.
