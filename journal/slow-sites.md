# Several slow sites within minutes

**Problem.** A spacecraft that passed several sites with slow backhauls brought about 0.70 of the maximum flow to the ground, and a tenth of its expedited files waited for a later pass.
That figure came from a workload outside the project. `slow-sites` reproduces it, and `downlink_flow_yield` scores it.

`BenchmarkSlowSites` runs the same workload on the production link, stations and recorders in virtual time. The virtual figures below are means of seeds 1 to 8, with all rates and sizes divided by four.
The model leaves 0.95 of each backhaul, so 0.94 is the most that it can give. One changed decision changes the rest of a run, so a difference below 0.01 means little.

## Where the bytes waited

A stream reaches the ground only in order. So its parts at two sites cannot use both backhauls at once, and the later part occupies a disk meanwhile.
With files of a tenth of a pass that hardly matters. With files of half a pass or more, the fastest site ended runs with a full disk and an idle backhaul.

| Variant, before any change; four seeds | Flow yield |
|---|---|
| Little traffic | 0.95 |
| Disks that never fill | 0.82 |
| Disks of half a pass | 0.78 |
| Files of 120 MB, whatever the disk | 0.73 |

## Changes

The mean rose from 0.806 to 0.881. On seeds 21 to 28, which were not used for tuning, it rose from 0.823 to 0.873. Most rows give what the other changes lose without that one.

| Change | Gain |
|---|---|
| A site that is short of space gets a stream only with its earlier bytes | 0.040 |
| Idle airtime repeats other sites' bytes although this site has a backlog, those of silent sites first | 0.028 on an earlier mix of smaller files; the order gains 0.005 |
| The leader pauses the slower of two holders that send the same stream | 0.019 |
| A nearly full recorder evicts what follows a gap | 0.013. Keeping a quarter of the disk for it gained 0.003 |
| Such a site first gets the streams that no other site has a part of | 0.011 |
| A recorder announces its streams | The two rows about recorders need it. Alone, a returning site sent 0.08 instead of 3.8 MB that another had delivered |
| Every range before one that cannot wait is repeated, also one whose holder is unknown; a holder crosses a known gap only once | 0.010 |

These are the commits "Keep slow sites busy with bytes that no other site delays" and "Repeat every range that keeps a site from handing a stream over".

Repeating earlier bytes costs airtime, which is why it depends on space: a pass that would fill the disk has airtime to spare. `imaging` has no such pass, and its virtual flow yield stayed at 0.976. On 8 real cores, seed 2 had a radio yield of 0.956 before and 0.963 after, in one run each, counted from the inbox without a drain.
A site counts as short of space if the rest of the pass would fill it, or if it is half full. The first rule alone gave 0.861 instead of 0.873. The second alone let the first pass fill an empty disk behind a gap.

These runs are on real processes, with times, sizes and disks at 0.45 of the scenario's. Seed 11 showed the repeated crossing of a gap; the others were not used for tuning. Each is one run.
The old version's runs shared their 8 cores with five others, and were invalid for late timers. The new version's are valid.

| Seed | Flow yield, before | After | Worst expedited delay, before | After |
|---|---|---|---|---|
| 11 | 0.645 | 0.811 | 13 s | 7 s |
| 12 | 0.825 | 0.892 | 44 s | 37 s |
| 13 | 0.715 | 0.837 | 39 s | 7 s |

The file of 37 s was recorded behind 3 Mbit/s and 600 ms, 5 s before that recorder was killed and 9 s before LOS.
One run of the whole scenario, on the new seed 31, is valid with a flow yield of 0.890, and its worst expedited file took 9 s.

## Expedited files

| Cause | Change | Delay in its test |
|---|---|---|
| A full recorder left the file to the station, which drops it at LOS | The recorder takes expedited segments into 32 MiB of memory | The next pass, to 13 s |
| A station without a recorder took a second of the radio's rate, and then withheld credit while its backhaul carried that: 15 s or more | The spacecraft says that expedited data waits, and the station gives it more room | The next pass, to 4 s |
| Beyond 256 KiB, the file had one customer's share of the backhaul | Holders have an allowance of 16 MiB | 35 to 13 s, of which 10 are transmission |
| Among thousands of files, the claim for it came only in turn | Expedited ranges at other sites are in every claim | Found by reading |

Of 480 files in 16 seeds, 5 are still later than 30 s. For 4 of them the backhaul failed within 2 s of AOS. The other needed 5.6 s of a backhaul without a recorder, 10 s before LOS.

## Not kept, and wrong guesses

- **Sending first the streams for which another site waits** gained nothing (0.882 against 0.881), and needed a field in each request. The waiting stream was usually bulk behind other customers' normal files, which it may not overtake.
- **Treating a split normal stream as bulk** gained 0.006, and breaks the order of priorities.
- **Repeating earlier bytes at every site** gave 0.879, but would waste a whole pass on a long file where airtime is the limit.
- **The first model never ended a stream.** Its last position then kept each file on the recorder's disk, so small files looked worse than large ones, and eviction looked useless.
- **A station's credit** was suspected of outlasting its withdrawal by four seconds. It ends at once; the backlog came from the time before the path counted as saturated.
- **Runs on an overloaded machine** gave 0.46 to 0.63 for both versions. All backhauls slowed together, because the relay and the senders lacked CPU time.

## What stands in the way

- Framing and repairs take 0.05 to 0.08 of a real backhaul, which the maximum flow ignores.
- The maximum flow knows which disk will be wiped and which site will not return.
- One long file still uses one backhaul at a time. More would need a store on the gateways for bytes that follow a gap.
- A path of 600 ms stayed below half of its rate for the first 10 to 15 s of its first backlog. That was not examined; it is under 0.01 of the flow.
