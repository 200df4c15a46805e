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
