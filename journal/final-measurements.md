# Final measurements

## Release 0.5

**Question.** Have the fixes since 0.4 (`186acf29`) lowered the yields? No fall was found on `field` or in the radio yield of `imaging`. `overload` has more goodput and longer waits.

**Method.** Each build ran its own `passvpn-bench` on an otherwise idle virtual machine of 32 cores, side by side on disjoint cores, with new seeds except 660132. The notation is [that of 0.4](#every-run).
Fixes were still landing, so each group names its commit. After the first group, the machine's memory was written once beforehand.

### Imaging: a suspected fall that was noise

Three pairs of the first 112 s had scored downlink yields of 0.909, 0.884 and 0.843, against 0.898, 0.897 and 0.894 for 0.4. That figure is the mean of four passes. These are full runs on 16 cores, with the yields of those passes last:

```
img:0.4:770201      ok ry.8658 bu.995 exp3.8 age133 up.9555/.939 dn.8904 gb25.8 .996 1.014 .882 .669
img:99e0e929:770201 ok ry.8674 bu.996 exp3.1 age133 up.9519/.941 dn.8731 gb25.7 .987 1.014 .903 .588
img:0.4:770202      ok ry.9679 bu.996 exp2.2 age123 up.9635/.944 dn.9090 gb19.3 1.009 1.009 .886 .731
img:99e0e929:770202 ok ry.9678 bu.997 exp2.0 age123 up.9652/.945 dn.9242 gb19.0 1.009 1.014 .875 .798
img:0.4:660132      ok ry.9685 bu.995 exp1.9 age125 up.9627/.952 dn.9040 gb19.1 1.018 1.011 .867 .720
img:99e0e929:660132 ok ry.9660 bu.996 exp1.9 age125 up.9642/.936 dn.9072 gb19.1 1.013 1.015 .907 .693
img:6ffc563e:770201 ok ry.9673 bu.996 exp1.9 age125 up.9391/.852 dn.8644 gb17.4
img:18717da9:770201 ok ry.9295 bu.995 exp2.9 age129 up.9503/.873 dn.8968 (8 cores)
img:0.4:770201      ok ry.9623 up.9590/.956 dn.8840
img:b3059f3d:770201 ok ry.9675 up.9648/.957 dn.8810
imgbucket:6ffc563e:770204 ok ry.9605 bu.996 exp2.8 age128 up.9643/.941 dn.6752 (8 cores)
imgfaults:6ffc563e:770205 ok ry.9164 bu.968 exp3.9 age130 up.9609/.950 dn.8557 (8 cores)
```

Nearly all the spread is in the fourth pass: 12 s behind a backhaul of 3 Mbit/s and a round trip of 600 ms. That backhaul is still handing over the previous spacecraft's recording, whose bytes do not count for the pass.
With only that site's two passes, seven pairs on a busy machine gave it 0.69, 0.55, 0.66, 0.67, 0.57, 0.61 and 0.59 for 0.4 (mean 0.62), and 0.65, 0.52, 0.63, 0.55, 0.69, 0.61 and 0.61 for the new code (0.61).

Both builds had a radio yield of 0.87 in the machine's first run, with a third more CPU time for each byte. The likely cause is a virtual machine's first use of its memory; it was not traced.
The worst uplink passes of 0.852 and 0.873 were in runs beside other workloads. That seed's last pair was a control for them, and showed no fall.

### Field and standard

`a5b13beb`, on 8 cores each and one disk, all drained. `passvpn demo` passed at `99e0e929`.

```
field:770211    740s ok up.9846/.981 dn.9683/.916 cmd.30 idle.00 fo2.11 save.232 rst0 gb49.0 cpu706 rss1185 ho.00 late.00
fieldrec:770212 699s ok up.9840/.981 dn.9887/.877 cmd.35 live.21 idle.00 fo1.46 save.218 rst0 gb46.6 cpu727 rss1047 ho.00 late.00
standard:770213 661s ok up.9788/.806 dn.9854/.984 cmd33.09 live.13 idle.00 fo.68 save.113 rst0 gb34.0 cpu631 rss1026 ho.00 late.00
```

- The standard run's worse uplink is its seed's: the pass of a spacecraft that was never heard begins 32.9 s before its station's partition ends, and is 183 s long. In 0.4's run, that wait was 20 s.
- The save latencies are above 0.4's 0.17, 0.21 and 0.05. Three runs shared the disk, and 0.4 did not run beside them, so the cause is not known.

### Overload

```
ov:0.4:770221      ok up.9795 ans1.40 fo5.9 rec2 40>39.8,.1,.05 80>60.1,.8,.41 80>55.8,.6,1.19 77>56.4,.3,.32
ov:0.4:770222      ok up.9854 ans1.83 fo4.3 rec12 40>40.4,.1,.04 80>55.1,.4,.13 80>51.3,.3,.61 77>46.3,.3,.92
ov:0.4:770223      ok up.9810 ans1.34 fo7.3 rec3 40>40.5,.1,.07 80>72.7,1.1,1.66 80>60.8,.9,1.91 77>77.8,.3,.46
ov:a5b13beb:770221 ok up.9780 ans2.21 fo5.4 rec11 40>43.7,2.2,.34 80>82.5,1.2,.97 80>64.9,.9,1.07 77>69.6,.4,.57
ov:a5b13beb:770222 ok up.9796 ans2.10 fo5.3 rec5 40>40.5,.1,.06 80>89.1,2.1,.92 80>76.1,1.5,1.37 77>78.0,.3,.97
ov:6ffc563e:770223 VP3=1724 up.9810 ans5.42 fo10.6 rec3 40>40.4,.2,.08 80>87.1,5.4,1.73 80>55.7,2.1,1.78 77>108.6,.8,.43
ov:18717da9:770223 ok up.9825 ans1.72 fo4.7 rec17 40>40.3,.1,.09 80>83.4,1.3,.87 80>67.1,.6,1.21 77>68.9,.5,.57
ov:18717da9:770224 ok up.9822 ans1.72 fo7.6 rec8 40>40.3,.1,.07 80>84.2,1.7,1.24 80>73.3,1.7,1.46 77>82.9,1.0,.56
ov:18717da9:770225 INV (runner 308 ms late) up.9815 ans1.73 fo4.8 rec1 40>40.3,.2,.15 80>83.4,1.7,.80 80>68.9,1.0,1.47 77>72.3,.7,.71
ov:noshare:770223  INV (rows 1.2 s late) ans6.17 fo9.9 rec18 80>87.5,2.4,1.37 80>68.9,.9,1.02 77>76.7,1.0,3.59
ov:noshare:770224  VP3=19187 ans3.63 fo15.4 rec6 80>86.7,2.0,1.56 80>73.3,.5,.85 77>11.0,1.0,5.58
ov:window:770223   ok ans2.99 fo14.5 rec10 80>85.7,2.1,1.06 80>51.7,3.0,1.84 77>89.2,3.0,.52
ov:window:770224   ok ans2.09 fo7.3 rec7 lead3 80>79.7,2.1,1.41 80>69.6,2.0,2.03 77>76.3,.3,.39
```

- The light customers' worst command p99 is 1.1 to 1.8 s, against 0.9 to 1.9 s for 0.4 on this machine. The [1.9 to 3.9 s](overload.md#at-twice-the-capacity-under-a-memory-cap) did not recur, but the workload of twice the capacity was not repeated.
- The longest wait was 1.3 to 1.8 s in 0.4. It is now 1.7 to 2.2 s, and once 5.4 s. That run broke P3 across the kill (`overload-1`). Its seed kept the promise in a later run, and its history was not kept.
- The guess was that a change of the limiter had bought this. Two variants of `18717da9` do not support it: `noshare` refuses without regard to the max-min share, and `window` has 0.4's target delay and no probing. Both waited longer, so neither was kept.
- What remains is that the gateways now accept the whole offered load, so a kill meets more work in flight. That was not shown. The default `--base-write-rate` no longer overloads three cores by much.

### Bulk bytes and small writes

`6ffc563e` against 0.4, alternately, three times. All `pull` runs of both builds are invalid, for a late radio in the first 4 s. The `file` runs of both hit my timeout of 62 s in their drain, and have no report.

| Figure | 0.4 | 0.5 |
|---|---|---|
| `pull`: s/GB in seconds 10 to 30 | 10.4, 10.4, 9.6 | 9.3, 9.6, 9.3 |
| `pull`: yield | 0.934, 0.938, 0.931 | 0.932, 0.939, 0.933 |
| `push`: s/GB over the run | 23.4, 22.3, 24.5 | 23.2, 23.8, 24.8 |
| `push`: yield | 0.923, 0.963, 0.901 | 0.924, 0.906, 0.879 |
| `w10`, over loopback: cores | 0.590, 0.615, 0.617 | 0.542, 0.533, 0.535 |

The ranges of the `push` yield overlap, but its mean is lower, at 0.90 against 0.93. That was not traced.

## Release 0.4

**Problem.** The performance page mixed figures of many builds. It now has only those of the final code, beside `104aaf5` (the prototype) and `b8dda244` (0.3).
The rest moved to [Figures of earlier builds](earlier-figures.md). Pushes and images were not measured again: their delta code has only moved since.

## Method

- **Builds.** The final code is `eb902ec8`. A rename and two fixes followed: `fe8671f7` (a slow write taken for a lack of CPU time) and `946367ec` (late held ACKs). Only the last group of runs below has them.
- **One runner** drove all three builds. The earlier two reject the key `bucket_key`, so `--binary` was a script that deletes it from a gateway's configuration.
- **Side by side.** The builds ran at the same time on disjoint cores, and changed cores with each seed. Neighbours matter: 10,000 small writes a second took 0.85 cores beside three runs, and 0.62 alone.
- **Timeouts.** Earlier builds that were still draining were interrupted 10 to 40 s after the workload's end. For an `UNDRAINED` run only P2, P3, P4, `wrongful_refusal` and `syn_order` are counted.
- **Kinds.** `f120` is the first 120 s of `field` with its kill, and transfers cut to fit. `fieldrec` has recorders of 4 GB. `img` and `ov` are `imaging` and `overload` on a tmpfs; `ovdisk` is on the disk.
  `pull`, `file` and `push` are the bulk loads, without the backhauls' rate limits. `wN` is N thousand writes of 100 bytes a second. `pN` is [a single pass](gigabit-passes.md) of N Mbit/s.

## What went wrong

- My timeout of 150 s for the drain cut the only full field run on an idle machine, while it listed the streams. The rehearsal's run was valid.
- The second machine was not idle: its load average was 60 to 180. Its 5 Gbit/s and small-write runs mostly measure that.
- In the rehearsal, `overload` on a disk shared with two field runs had 17,411 wrongful refusals. `fe8671f7` followed from that.
- `imaging` had a radio yield of 0.940 on 8 cores in the rehearsal. It got 10 afterwards.
- `imaging` had 0.861 in the last group, with the later fixes and a new seed. 0.3 also had half its usual yield there, on 4 cores. No control ran, so a regression is not excluded.

## Every run

A line has kind, build (`first`, `r03`, `final`), seed, wall time, and `ok`, or `V` with the violations and `INV` with the first reason for invalidity.
`up` and `dn` are mean/worst yields, `ry` the radio yield, `bu` backhaul utilization, `gb` and `steady` s/GB, `cpu` seconds and `rss` MiB. `cmd`, `live`, `idle`, `fo`, `ho`, `late`, `save`, `ans`, `exp`, `age` and `rec` are the report's times in seconds.
`rst` counts resets, `lead` leader changes, and `ref` refusals/those within a share. Each overload phase from 1x on is offered>saved in thousands, the longest wait, and the command p99.

### `eb902ec8`, on an idle machine

```
f120:first:9611 180s UNDRAINED VP3=189,wron=331 up.4779/.026 dn.0497/.001 cmd2.53 live70.72 idle.00 fo40.00 save2.379 rst656 gb676.3 cpu245 rss410
f120:first:9612 178s UNDRAINED VP3=43,wron=63 up.4961/.014 dn.0483/.000 cmd3.76 live66.83 idle.00 fo40.00 save2.672 rst672 gb653.8 cpu228 rss412
f120:first:9613 179s UNDRAINED VP3=42,wron=42 up.4636/.014 dn.0486/.000 cmd5.82 live77.76 idle.00 fo40.00 save3.904 rst633 gb647.5 cpu227 rss409
f120:r03:9611 235s ok up.9821/.975 dn.9628/.918 cmd.09 live.24 idle.00 fo1.16 save.232 rst0 gb76.5 cpu216 rss425
f120:r03:9612 233s ok up.9836/.978 dn.9617/.929 cmd.09 live.23 idle.00 fo1.20 save.117 rst0 gb57.3 cpu159 rss425
f120:r03:9613 234s ok up.9840/.981 dn.9656/.930 cmd.08 live.62 idle.00 fo1.09 save.118 rst0 gb61.6 cpu173 rss423
f120:final:9611 234s ok up.9831/.980 dn.9692/.929 cmd.09 live.38 idle.00 fo.90 save.523 rst0 gb76.9 cpu218 rss947
f120:final:9612 231s ok up.9829/.977 dn.9672/.920 cmd.08 live.16 idle.00 fo.72 save.116 rst0 gb58.7 cpu164 rss850
f120:final:9613 232s ok up.9834/.980 dn.9686/.917 cmd.07 live.22 idle.00 fo.76 save.118 rst0 gb60.6 cpu171 rss1032
field:final:9601 740s UNDRAINED INV (interrupted) up.9840/.978 dn.9669/.909 cmd.46 live.21 idle.00 fo2.38 save.170 rst0 gb51.7 cpu746 rss1644 ho.00 late.00
ov:first:9621 159s UNDRAINED VP3=22641,wron=62017 up.2141/.211 ans47.55 lead8 ref0/0 rss1003 20>4.3,11.6,inf 40>0.6,28.6,inf 80>0.4,47.6,inf 80>1.8,47.6,inf 77>0.0,5.0,inf 3>4.1,21.0,inf
ov:first:9622 158s UNDRAINED VP3=21936,wron=63018 up.2351/.124 ans47.69 lead12 ref0/0 rss1241 20>3.5,11.7,inf 40>4.8,28.7,inf 80>0.8,47.7,inf 80>0.3,47.7,inf 77>2.6,5.0,inf 2>5.3,21.0,inf
ov:first:9623 159s UNDRAINED VP3=20873,wron=62222 up.1410/.116 ans42.97 lead7 ref0/0 rss870 20>5.6,11.6,inf 40>7.7,26.4,inf 80>4.4,43.0,inf 80>7.0,41.5,inf 77>5.1,5.0,inf 3>30.2,21.0,inf
ov:r03:9621 168s UNDRAINED VP3=29993,wron=568 up.9813/.980 ans20.99 lead0 ref239628/712 rss995 20>20.5,.6,.44 39>39.4,9.5,1.61 60>15.3,15.7,11.09 72>19.7,15.5,16.66 76>24.2,5.0,16.26 25>37.6,21.0,5.40
ov:r03:9622 167s UNDRAINED VP3=17947 up.9832/.981 ans21.00 lead0 ref336675/0 rss1091 20>20.6,.5,.35 40>40.1,3.5,2.42 66>22.9,13.8,7.07 80>18.3,13.1,11.35 79>26.0,5.0,2.35 17>86.9,21.0,1.58
ov:r03:9623 176s UNDRAINED VP3=16220,wron=451 up.9835/.983 ans21.00 lead2 ref234779/598 rss1232 20>20.4,.3,.18 40>42.5,5.3,1.43 70>45.5,14.5,19.86 78>8.0,14.5,33.86 78>23.1,5.0,22.47 15>80.9,21.0,10.57
ov:final:9621 169s ok up.9835/.982 ans1.79 rec2 lead0 ref908255/0 rss2508 20>20.4,.1,.03 40>39.6,.6,.07 80>57.0,.9,.43 80>47.1,.5,.83 77>47.8,.5,.97 2>4.5,.3,.27
ov:final:9622 167s ok up.9808/.981 ans1.63 rec11 lead0 ref1077343/0 rss2824 20>20.3,.1,.02 40>37.8,1.1,.08 80>63.1,.3,.10 80>56.0,.4,.75 77>56.5,.3,.30 2>3.6,.3,.24
ov:final:9623 171s ok up.9818/.980 ans1.50 rec2 lead0 ref952591/0 rss2928 20>20.2,.1,.02 40>39.9,.1,.04 80>69.8,.3,.22 80>55.7,.5,.65 77>61.2,.3,.33 2>4.2,.3,.19
img:first:9631 203s UNDRAINED ry.0241 expinf ageinf up.2962/.100 gb292.1 cpu56 rss379
img:first:9632 203s UNDRAINED ry.0042 expinf ageinf up.3644/.107 gb1040.7 cpu49 rss356
img:r03:9631 205s UNDRAINED ry.2740 exp7.7 ageinf up.9623/.938 gb37.5 cpu75 rss411
img:r03:9632 204s UNDRAINED ry.2682 exp14.2 ageinf up.9706/.965 gb33.7 cpu69 rss417
img:final:9631 214s ok ry.9655 bu.995 exp2.7 age126 up.9610/.936 gb20.1 cpu139 rss387
img:final:9632 213s ok ry.9694 bu.995 exp2.2 age125 up.9634/.944 gb17.8 cpu124 rss372
pull:final:9641 48s INV (radio 104 ms late at 2.8 s) y.9399/.869 steady10.5@122MB/s gb11.4 cpu38 rss464
pull:final:9642 48s INV (radio 104 ms late at 4.7 s) y.9501/.912 steady9.2@122MB/s gb10.0 cpu34 rss357
pull:final:9643 48s INV (radio 113 ms late at 3.6 s) y.9469/.906 steady9.3@122MB/s gb10.0 cpu34 rss295
file:final:9641 55s INV (radio 105 ms late at 2.7 s) y.9374/.898 steady14.0@129MB/s gb15.4 cpu52 rss516
file:final:9642 54s ok y.9543/.919 steady12.3@122MB/s gb13.2 cpu45 rss386
file:final:9643 54s ok y.9539/.909 steady13.6@116MB/s gb13.5 cpu46 rss392
push:final:9641 48s ok y.9588/.929 steady16.9@98MB/s gb23.0 cpu63 rss1198
push:final:9642 48s ok y.9617/.930 steady10.4@98MB/s gb19.2 cpu53 rss1288
push:final:9643 48s ok y.9616/.931 steady12.9@98MB/s gb20.6 cpu57 rss1164
```

### The rehearsal: `bcef834d`, on an idle machine, 8 cores each

The fleet is the first 120 s of [one fleet](../docs/scaling.md#measured), with its passes starting ten times sooner, on three gateways of one core. `cores` is before/during its kill.

```
field:final:9502 738s ok up.9845/.980 dn.9667/.904 cmd.44 live.20 idle.00 fo2.27 save.155 rst0 gb50.6 cpu729 rss1587
fieldrec:final:9503 688s ok up.9843/.981 dn.9865/.880 cmd.46 live.22 idle.00 fo1.08 save.178 rst0 gb49.2 cpu756 rss1638
f120:first:9501 221s UNDRAINED VP3=146,wron=255 up.5022/.008 dn.0245/.000 fo40.00 save2.065 cpu245 rss412
f120:r03:9501 219s UNDRAINED up.9837/.979 dn.9650/.930 fo.97 save.182 cpu200 rss423
f120:final:9501 219s UNDRAINED up.9831/.981 dn.9694/.930 fo.82 save.222 cpu200 rss984
img:first:9501 233s UNDRAINED ry.0063 up.4462/.062
img:r03:9501 234s UNDRAINED ry.2749 up.9580/.929
img:final:9501 215s ok ry.9402 bu.992 exp2.4 age128 up.9469/.927
imgbucket:final:9502 207s ok ry.9557 bu.995 exp2.3 age129 up.9610/.948
imgfaults:final:9503 218s ok ry.8926 bu.988 exp4.7 age161 up.9682/.958
ov:first:9501 179s UNDRAINED VP3=24331,wron=59127 ans44.97 79>1.1 80>3.4 77>1.2
ov:r03:9501 187s UNDRAINED VP3=55662,wron=18 ans20.99 71>31.2 79>5.6 78>9.2
ov:final:9501 168s ok ans2.13 rec3 80>53.0 80>61.1 77>52.4
ovdisk:final:9502 163s Vwron=17411 ans1.96 rec13 80>49.8 80>46.0 77>47.5
fleet:final:9501 221s UNDRAINED up.9791/.967 dn.8742/.634 cmd3.12 live6.77 fo2.21 save1.063 cpu219 cores1.73/1.27 105MB/s ref5133
w10:final:1 93s UNDRAINED cores.845 save.026
w10:final:2 88s UNDRAINED cores.618 save.018 (alone)
w40:final:1 90s UNDRAINED cores1.838 save.138
w80:final:1 90s UNDRAINED cores2.724 save.723 ref22861
pull:final:9501 49s INV (radio late) steady9.4 gb11.2
file:final:9501 54s INV (radio late) steady12.4 gb14.3
push:final:9501 48s INV (radio late) steady17.2 gb21.7
p50:final:1 104s ok ry.9866
p50b:final:1 275s ok ry.9859
p1600:final:1 124s ok ry.9773 sat0.72c,452M
p5000:final:1 167s ok ry.8797 sat2.32c,1000M
ingest:final:1 86s UNDRAINED 322MB/s save.049 (alone)
```

### `eb902ec8`, on a busy machine

```
imgbucket:final:9634 216s ok ry.9267 bu.994 exp2.5 age125 up.9635/.944 gb21.5 cpu143 rss758
p50b:final:1 276s ok ry.9848 sat0.10c,88M
p1600:final:1 131s ok ry.9543 sat0.83c,489M
p50:final:1 105s ok ry.9859 sat0.13c,88M
w10:final:1 140s V INV row 314 (push of 3074 bytes, eng-0648, sat-033, 0.25 cores.893 save5.420 ans8.16 ref5464 rss348
p5000:final:1 206s UNDRAINED V ry.5003 sat1.71c,643M
w10:final:2 58s UNDRAINED VP3=1281 INV row 7303 (push of 2518 bytes, eng-0726, sat-037, 5.8 cores1.230 save11.624 ans17.83 ref1966 rss479
standard:final:9603 674s ok up.9809/.870 dn.9837/.982 cmd19.86 live.24 idle.12 fo1.13 save.050 rst0 gb47.3 cpu881 rss1892 ho.00 late.00
p1600:final:2 132s ok ry.9660 sat0.86c,479M
fieldrec:final:9602 693s ok up.9836/.980 dn.9800/.867 cmd.98 live.43 idle.00 fo1.37 save.213 rst0 gb59.8 cpu904 rss1487 ho.00 late.00
img:first:9633 205s UNDRAINED V ry.0059 bu- expinf ageinf up.3099/.107 gb1418.9 cpu77 rss364
img:r03:9633 207s UNDRAINED V ry.2243 bu- exp10.2 ageinf up.9517/.926 gb47.2 cpu92 rss425
img:final:9633 212s ok ry.9352 bu.992 exp2.5 age125 up.9628/.944 gb30.8 cpu206 rss396
ovdisk:final:9624 161s ok up.9834/.983 ans1.55 ratio1.00 rec3 lead0 ref816173/0 rss2172 20>20.4,.1,.04 40>40.6,1.3,.51 80>51.6,1.4,.51 80>41.9,.4,.84 77>52.4,.3,.91 2>3.7,.4,.33
p5000:final:2 187s ok ry.7613 sat2.29c,619M
imgfaults:final:9635 220s ok ry.8893 bu.987 exp4.9 age133 up.9667/.949 gb22.7 cpu145 rss401
w10:final:3 60s UNDRAINED V cores.869 save.032 ans.16 ref0 rss403
w80:final:2 65s UNDRAINED V cores2.611 save2.572 ans1.96 ref199526 rss1290
fleet:final:9651 284s UNDRAINED V INV  69.089 s (1 of 1 ):timer  runner fired 268ms late up.9724/.928 dn.9262/.808 cmd1.93 live4.70 idle.00 fo3.53 save.871 rst11 gb17.6 cpu223 rss1643 ho.00 late.00 cores1.71/1.38 104MB/s ref10581
```

### `43b376ce`, on an idle machine

The earlier builds had 4 cores each, and `w10` had 6.

```
img:first:9636 206s UNDRAINED ry.0137 expinf ageinf up.3090/.107 gb312.8 cpu51 rss383
img:r03:9636 207s UNDRAINED ry.1326 exp95.6 ageinf up.9156/.799 gb48.8 cpu80 rss423
img:final:9636 222s ok ry.8605 bu.995 exp3.4 age140 up.9554/.925 gb27.8 cpu171 rss421
ovdisk:final:9625 159s ok up.9811/.978 ans1.63 rec12 lead0 ref902125/0 rss2202 20>20.4,.2,.03 40>35.6,1.3,.53 80>51.6,.6,.77 80>41.0,.5,.97 77>45.9,.3,.54 2>3.6,1.3,1.14
w10:final:2 71s UNDRAINED cores.853 save.030 ans.17 ref0 rss434
w10:final:3 61s UNDRAINED cores.848 save.021 ans.20 ref0 rss390
w10:final:4 62s UNDRAINED cores.646 save.021 ans.13 ref0 rss356
```

## A control for the imaging run of 0.861

Seed 9636 ran again on an idle machine, with two builds side by side on 16 cores each. The final code yielded 0.967 and eb902ec8 0.964, and both runs were valid. So the last two fixes did not cause the 0.861.
