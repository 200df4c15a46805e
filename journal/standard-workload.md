# Yield and CPU on the standard workload

The `baseline` tag is commit `104aaf5`, the first that runs the whole job and documents its formats.

## Roofline

A full frame has 1,500 bytes: 21 of session header and tag, and about 7 of chunk header. That caps yield at 0.982.
Acknowledgements and reports for a saturated downlink take about 0.2 % of the uplink, which leaves 0.980. Each change of leader costs
about a second of a 330 s pass.

## Where the yield went

The first complete run had a mean uplink yield of 0.903 and a worst pass of 0.781, on a machine that was also compiling. The radio's
idle records explained nearly all of it: 26,750 intervals, most of them 20 to 200 ms long. They vanished when the machine was quiet, so the
cause was late batches against a 60 ms queue. The three worst passes were on shards with a saturated downlink, whose releases waited in
the log behind bulk.

A fixed deep queue would delay every keystroke. The depth now follows observed lateness, from 60 to 300 ms. With that, the window that keeps
bulk outside the log, and scheduling priority over the compilers, the next run gave 0.978 and 0.969. Those three were not measured apart.

## Where the CPU goes

At 35 MB/s the gateways take about two cores, and the profile is flat: wakeups, small messages and fsyncs. Netstack and the ciphers
are each under a tenth.

| Change | Gateway CPU |
|---|---|
| Saves every 120 ms instead of 40, progress every 250 ms instead of 100, radio deliveries 7 ms apart | No gain could be shown; it was not measured alone |
| Commands that only advance a long transfer commit together, every 40 ms | 2.39, 2.29, 2.27 cores before; 2.14, 1.99, 1.96 after (three windows of one side-by-side run) |
| `GOMAXPROCS` of 2 or 4 instead of 32 | 1.93 and 1.96 cores: no gain, so spinning threads were a wrong guess |
| Releases of 200 ms instead of 100 | Dropped: a test's small stream took 0.48 s instead of under 0.2 s |
| Modem status every 50 ms instead of 20 | Dropped: a restarted station announced later |

## Faults that the runs showed

- A commit that took over 5 s was refused as `no_quorum`, and the datagram was then delivered. A refusal now needs the leader to be gone.
- After a station's partition, commands arrived in 0.44 s instead of 0.29 s, because it repeated its routes only every 250 ms. A station
  with a pass that nobody serves now repeats every 50 ms.
- One fade took eleven datagrams that had waited for a pass and shared two frames, and the delivery ratio fell to 0.975. Sending the sealed
  frame twice keeps P4, since both copies have one number.

## Comparison with the baseline

`104aaf5` and `4e2054b` ran alternately on an otherwise idle virtual machine (32 AMD EPYC cores, 125 GiB, ext4, Linux 6.18). The runner and
checker of `4e2054b` drove both: `passvpn-bench run WORKLOAD --binary PASSVPN --output DIRECTORY`.

The workload is the first 190 s of one instance of the standard workload: 20 passes, five with a saturated downlink, a gateway kill, a
spacecraft kill and a gateway pause. Contact and radio rows end at 190 s, and later traffic and faults are dropped. Pulls and bulk pushes
for spacecraft in contact have 0.55 of their size, which still saturates the links. There is no handover, and no LOS before the end.

| Run | Commit | Violations | Uplink yield: mean, worst | Downlink yield: mean, worst | Failover stall, s | Command delay p99, s | Save latency p99, ms | Datagram delivery | Gateway CPU, s/GB | Gateway RSS, MB |
|---|---|---|---|---|---|---|---|---|---|---|
| 1 | `104aaf5` | 17 | 0.9772, 0.9717 | 0.9721, 0.9673 | 20.00 | 0.291 | 15.4 | 1.000 | 108.6 | 430 |
| 3 | `104aaf5` | 17 | 0.9765, 0.9695 | 0.9720, 0.9670 | 20.00 | 0.267 | 11.5 | 0.983 | 104.1 | 429 |
| 5 | `104aaf5` | 17 | 0.9755, 0.9688 | 0.9722, 0.9656 | 20.00 | 0.263 | 11.1 | 0.989 | 102.1 | 428 |
| 2 | `4e2054b` | 0 | 0.9765, 0.9698 | 0.9715, 0.9662 | 1.01 | 0.273 | 7.9 | 0.994 | 66.6 | 433 |
| 4 | `4e2054b` | 0 | 0.9760, 0.9699 | 0.9720, 0.9672 | 1.01 | 0.316 | 9.1 | 0.992 | 69.2 | 434 |
| 6 | `4e2054b` | 0 | 0.9756, 0.9692 | 0.9720, 0.9671 | 1.01 | 0.252 | 12.3 | 0.994 | 70.5 | 433 |

- The baseline's runs are not valid. Every violation is a `wrongful_refusal`; the first is a zero window at the overfull queue.
- Its 20 s stall equals the whole measurement window of the gateway pause. It is probably one of those zero windows and not a slow
  election, but the histories were not kept to confirm that.
- Median gateway CPU fell by a third, and RSS rose by 1 %. Yield did not improve: both commits are within 0.004 of the uplink roofline on
  the mean. The ranges of both yields, both latencies and datagram delivery overlap. No run reset a connection.

## Second comparison, with all ten faults

`104aaf5` and `0718183` ran alternately on the same kind of machine, with no warm-up. The runner and checker of `0718183` drove both, unchanged.

The workload is the first 354 s of a new instance, with 7,970 rows. It has 20 scored passes, five with a saturated downlink, four handovers,
the overfull queue and the first five LOS of the mass LOS. The early LOS and the failed pass come after the cut.

- Contact and radio rows end at 354 s, and later traffic is dropped.
- For a spacecraft with a pass, pushes and pulls are scaled by `min(1, (retained seconds + 10) / full seconds)` of that pass, which still saturates the links.
- The wipe of `gateway-3` moves from 440 s to 200 s. The clock skew lasts 54 s instead of 120, and the stations' partition and pause 14 s instead of 70 and 65.

| Run | Commit | Violations | Uplink yield: mean, worst | Downlink yield: mean, worst | Failover stall, s | Command delay p99, s | Save latency p99, ms | Datagram delivery | Rejected frames | Gateway CPU, s/GB | Gateway RSS, MB |
|---|---|---|---|---|---|---|---|---|---|---|---|
| 1 | `104aaf5` | 157 | 0.9760, 0.9703 | 0.9725, 0.9688 | 184.00 | 0.332 | 54.9 | 0.9894 | 85 | 112.5 | 435 |
| 3 | `104aaf5` | 157 | 0.9764, 0.9724 | 0.9729, 0.9705 | 184.00 | 0.283 | 13.9 | 0.9955 | 1,303 | 103.0 | 434 |
| 5 | `104aaf5` | 157 | 0.9766, 0.9726 | 0.9731, 0.9700 | 184.00 | 0.284 | 14.6 | 0.9894 | 257 | 101.3 | 435 |
| 2 | `0718183` | 0 | 0.9808, 0.9784 | 0.9745, 0.9711 | 1.07 | 0.282 | 8.2 | 1.0000 | 4 | 35.6 | 434 |
| 4 | `0718183` | 0 | 0.9809, 0.9767 | 0.9749, 0.9725 | 0.86 | 0.319 | 8.9 | 1.0000 | 3 | 41.2 | 434 |
| 6 | `0718183` | 0 | 0.9811, 0.9775 | 0.9750, 0.9718 | 1.01 | 0.292 | 8.9 | 1.0000 | 3 | 41.6 | 436 |

In all six runs, handover stall, late forwarding and connection resets were 0, and 201 rows were refused.

The longest halts, in seconds. For a gateway fault they are those of delivery, of acknowledgements and of acceptance.

| Run | Kill at 80 s | Pause at 170 s | Wipe at 200 s | Partition at 230 s | Kill at 325 s | Delivery at a handover |
|---|---|---|---|---|---|---|
| 1 | 0.60, 0, 0.20 | 1.08, 184, 0.67 | 0.67, 154, 0.69 | 0.87, 124, 0.82 | 0.68, 29, 15.01 | 0.60 |
| 3 | 0.65, 0.17, 31.01 | 0.94, 184, 0.67 | 0.53, 154, 0.57 | 0.86, 124, 0.86 | 0.65, 29, 0 | 0.29 |
| 5 | 0.63, 0.23, 0.23 | 0.91, 184, 0.63 | 0.52, 154, 15.00 | 0.83, 124, 0.61 | 0.60, 29, 15.01 | 0.27 |
| 2 | 0.77, 0, 0.40 | 1.07, 0, 0.60 | 0.77, 0, 0.22 | 0.90, 0, 0.80 | 0.61, 0, 0 | 0.31 |
| 4 | 0.63, 0, 0.21 | 0.86, 0, 0.62 | 0.65, 0, 0.26 | 0.85, 0, 0.80 | 0.74, 0, 0 | 0.33 |
| 6 | 0.89, 0.16, 0.46 | 1.01, 0, 0.64 | 0.57, 0, 0.24 | 0.83, 0, 0.81 | 0.63, 0, 0 | 0.29 |

- The baseline's runs are not valid. Every violation is a `wrongful_refusal`. Its 184 s stall belongs to the same row as the first of them,
  a zero window at the overfull queue that lasted to the end of the run. That supports the guess in the first comparison.
- Each baseline run also left a connection waiting for 15 or 31 s after a kill or wipe. The longest wait is now 0.81 s. Halts of delivery did not improve.
- Median gateway CPU fell by 60 %, from 103.0 to 41.2 s/GB. RSS did not change, and the ranges of command delay overlap.
- The median of the mean yield rose by 0.0045 on the uplink and 0.0020 on the downlink, with no overlap of the ranges. The uplink exceeds the
  roofline above because [framing shrank](pass-yield.md) to 23 bytes, which caps yield at 0.985.
- The machine's virtual CPUs waited for their host for 817 s in all in run 1, 286 s in run 3, and at most 28 s in the others. That probably
  explains the latencies of run 1. Run 5 is the least disturbed baseline.

## Third comparison, with the whole mass LOS

`104aaf5` and `6f908b7` ran alternately on the same kind of machine, with no warm-up. The runner and checker of `6f908b7` drove both, unchanged.

The workload is the first 410 s of a new instance, with 9,098 rows, cut as in the second comparison. It has 31 scored passes, eight with a saturated downlink,
four handovers, the overfull queue, all 15 LOS of the mass LOS, the early LOS and the first 15 s of the failed pass. The wipe again moves to 200 s, and
the clock skew lasts 110 s instead of 120. The other eight faults are unchanged.

| Run | Commit | Violations | Uplink yield: mean, worst | Downlink yield: mean, worst | Failover stall, s | Command delay p99, s | Save latency p99, ms | Datagram delivery | Rejected frames | Gateway CPU, s/GB | Gateway RSS, MB |
|---|---|---|---|---|---|---|---|---|---|---|---|
| 1 | `104aaf5` | 431 | 0.9760, 0.9668 | 0.9721, 0.9665 | 240.00 | 0.312 | 23.9 | 0.9852 | 160 | 108.3 | 433 |
| 3 | `104aaf5` | 431 | 0.9762, 0.9653 | 0.9723, 0.9659 | 240.00 | 0.312 | 10.2 | 0.9909 | 134 | 105.8 | 434 |
| 5 | `104aaf5` | 431 | 0.9763, 0.9697 | 0.9722, 0.9655 | 240.00 | 0.312 | 14.9 | 0.9829 | 116 | 102.3 | 434 |
| 2 | `6f908b7` | 0 | 0.9793, 0.9694 | 0.9738, 0.9644 | 0.95 | 0.318 | 10.2 | 1.0000 | 3 | 40.3 | 436 |
| 4 | `6f908b7` | 0 | 0.9798, 0.9724 | 0.9730, 0.9644 | 1.09 | 0.315 | 27.4 | 1.0000 | 6 | 41.5 | 433 |
| 6 | `6f908b7` | 0 | 0.9793, 0.9676 | 0.9736, 0.9667 | 0.93 | 0.313 | 8.7 | 0.9989 | 4 | 39.0 | 435 |

In all six runs, handover stall, late forwarding and connection resets were 0, 257 rows were refused, 7,925 streams were delivered and 4 expired.
The longest halts, in seconds, as above:

| Run | Kill at 80 s | Pause at 170 s | Wipe at 200 s | Partition at 230 s | Kill at 325 s | Delivery at a handover |
|---|---|---|---|---|---|---|
| 1 | 0.69, 0, 0.27 | 0.89, 240, 0.64 | 0.56, 210, 0.60 | 0.90, 180, 0.42 | 0.56, 85, 1.00 | 0.28 |
| 3 | 0.60, 0.11, 0.27 | 0.91, 240, 0.63 | 0.59, 210, 2.61 | 0.87, 180, 3.00 | 0.65, 85, 1.00 | 0.38 |
| 5 | 0.61, 0.12, 0.32 | 0.88, 240, 0.66 | 0.74, 210, 0.67 | 0.90, 180, 0.60 | 0.62, 85, 0.51 | 0.41 |
| 2 | 0.70, 0, 0.26 | 0.95, 0, 0.61 | 0.81, 0, 0.18 | 0.93, 0, 0.60 | 0.76, 0, 0.22 | 0.26 |
| 4 | 0.59, 0, 0.13 | 0.89, 0.10, 0.60 | 0.76, 0, 0.23 | 1.09, 0.10, 0.48 | 0.91, 0.14, 0.27 | 0.39 |
| 6 | 0.58, 0, 0.13 | 0.89, 0, 0.61 | 0.60, 0, 0.22 | 0.93, 0, 0.49 | 0.63, 0, 0.22 | 0.31 |

- The baseline's runs are not valid. Every violation is a `wrongful_refusal`, and its 240 s stall is again the first of them, a zero window at the overfull queue.
- The median of the mean yield rose by 0.0031 on the uplink and 0.0014 on the downlink, with no overlap of the ranges. Median gateway CPU fell by 62 %, from 105.8 to 40.3 s/GB.
- The worst passes, halts of delivery and RSS show no gain: their ranges overlap. The two lowest downlink yields, 0.9644, are those of `6f908b7`.
  Its command delay is 1 to 6 ms longer in every run.
- Run 4 missed the 20 ms target for save latency. Its virtual CPUs waited for their host for 649 s in all, against 802 s in run 5 and at most 28 s
  in the others. That may be the cause, but run 5 met the target and run 1 did not.
- Mean uplink yield is 0.0016 below that of `0718183` in the second comparison, while the baseline's is 0.0002 lower. This cut adds 11 scored passes of
  about a minute or less, in which the start of a pass weighs more. The two commits did not run on the same workload, so a small regression is not excluded.

## Earlier full runs

One machine of 32 cores, a new seed for each, all valid. [docs/performance.md](../docs/performance.md) has the current ones.

| Commit | Uplink yield: mean, worst | Command delay p99, s | Save latency p99, ms | Datagram delivery | Gateway CPU, s/GB |
|---|---|---|---|---|---|
| Before `0bcc1ac` | 0.977, 0.972 | 0.405 | 30 | 0.975 | 87 |
| `0bcc1ac` | 0.978, 0.972 | 0.364 | 29 | 0.999 | 96 |
| `ed26ea8` | 0.978, 0.972 | 0.268 | 15 | 0.997 | 77 |
| `93c5f61` | 0.978, 0.972 | 0.281 | 23 | 0.997 | 88 |
| `14c0de5`, beside heavy builds | 0.981, 0.976 | 0.356 | 21 | 0.998 | 54 |
| `9a5b5cf` | 0.982, 0.978 | 0.345 | 15 | 0.999 | 48 |
| `f66a7f2`, three runs | 0.981 to 0.982, 0.976 | 0.303 to 0.336 | 17 to 20 | 0.998 | 52 to 57 |
| With [a barrier on board](revocation.md), beside builds | 0.982, 0.977 | 0.768 | 18 | 1.000 | 54 |
| `6f908b7`, two runs started together | 0.981, 0.974; 0.982, 0.975 | 0.302; 0.317 | 41; 41 | 1.000; 0.999 | 54; 53 |
| `6f908b7`, two runs started 150 s apart | 0.982, 0.976; 0.981, 0.974 | 0.325; 0.410 | 16; 19 | 0.999; 1.000 | 56; 54 |

In the runs that started together, most slow saves were in the first 30 s, when both saved their backlogs to the one disk.
The commands that took 0.410 s were at the end of a station's 65 s pause.

## The worst pass and the slowest commands

The standard workload, seed 8202, has a worst uplink yield of 0.73 and a command delay of 52 s. The field workload, seed 9321, has a command delay of 0.46 s.
Their last 15 passes ran alone, from 300 s to 470 s and without downloads, with their faults. Each row is one valid run.

| Workload | Worst uplink yields | Command delay p99, s | The slowest commands |
|---|---|---|---|
| Standard | 0.52, 0.975 | 52.0 | Three of sat-018, whose first pass begins 51.7 s before its station's partition ends. The next took 0.30 s |
| Standard, with `has_earlier_contact` | 0.971, 0.979 | 0.28 | Those that were saved during that partition |
| Field | 0.978, 0.979 | 0.47 | All nine slowest are of sat-022, whose station resumes from a pause of 65 s: 0.45 to 0.47 s if saved during the pause, and 0.33 s if staged before it |

So the first handshake explains both standard figures: over the whole pass of 202 s, the same 51.7 s give 0.73. A permit is sealed with a secret of the spacecraft's process, which the ground learns in that handshake. Without it, a recorded pass could be replayed.

The target of 0.15 s is out of reach for a command that is saved while its station is unreachable: the reconnection's three round trips, the staging and the radio follow one another. Such commands are over 1 % of those that wait, so they are the 99th percentile.
