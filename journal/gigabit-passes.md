# Gigabit passes

**Problem.** `imaging` had a radio yield of 0.93 to 0.96, and 0.59 to 0.64 on a slower machine. One pass of 5 Gbit/s had 0.69 at best.
The earlier explanation, that the spacecraft's loop is full, was only one of five causes.

The *single pass* below has 1 % loss in fades of 3 frames, 10 ms of delay, 2 Mbit/s up, and 30 files of three customers that are written beforehand. The station is partitioned from 3 s before AOS until 2 s after LOS, and its recorder then hands over.
Every figure is one run on an otherwise idle virtual machine with a tmpfs, beside other runs on other cores. Old and new versions did not alternate, so a difference below 0.01 means little.

## Roofline

A byte passes AES-GCM nine times before the recorder's disk: segment, hop and TLS on board, TLS twice in the simulated radio, TLS, hop and TLS at the station, and TLS at the recorder.
Go's cipher did 1.5 to 3 GB/s here. At 625 MB/s, a thread may spend 1.6 s for each GB, so no thread can have more than two passes and their copies.

| Process | s/GB | Its busiest threads, s/GB |
|---|---|---|
| Spacecraft | 4.6 | Loop 1.3 (2.3 with frames sealed on it), TLS 1.0, disk 0.7, segments 0.7, frames 0.6 |
| Simulated radio | 2.6 | TLS in 1.2, out 1.1 |
| Station | 3.5 | Loop 1.2 (1.8 with frames opened on it), TLS in 1.1, out 1.1 |
| Recorder | 2.4 | TLS 1.1, disk 0.9 |

The threads are from a profile at 3.7 Gbit/s, the bracketed figures from one on a busy machine. Ciphers are a quarter of all that time, copies a tenth, and waking threads a seventh. Nothing else reaches 5 %.

## Changes

Each row includes those above it. `imaging` is seed 8102 on 16 cores, until the last two rows.

| Change | `imaging` | Into a bucket | 5 Gbit/s: transmitted share | 1.6 Gbit/s on one core |
|---|---|---|---|---|
| Segments sealed beside the loop (8 cores of a contended host) | 0.587 | 0.344 | 0.22 | |
| Files are saved at full speed between passes; at most 48 MiB are read ahead | 0.937 | 0.924 | 0.71 | 0.944 |
| Credit continues during a repair; frames sealed and opened on other threads; a deeper queue at the radio | 0.947 | 0.932 | 0.75 | 0.961 |
| Reno inside a site; unacknowledged segments are claimed first | | | 0.73 | |
| Interleaved parity before LOS; no pause between the pacer's turns. Seeds 9201 to 9203, 10 cores | 0.970, 0.969, 0.964 | 0.923, 0.937, on a starved host | 0.75 | 0.960 |
| Larger read jobs. Seed 9202, 8 cores | | 0.960 | 0.93, a yield of 0.910 | |

- **The ingest throttle.** Beyond 64 MiB, a spacecraft saved 10 MiB/s, so that commits stay fast. The 4 GB for a pass therefore arrived during it, and doubled the work. It probably also caused the 0.80 with `--bucket`.
  A real pass of 84 GB would have needed more than an orbit. The throttle remains during passes, and for replies.
- **Reading ahead.** Every released byte was read at once: 0.6 to 2 s of airtime, and 900 MB of memory at 1.6 Gbit/s. On one core the spacecraft now peaks at 377 to 486 MiB.
- **Credit.** A lane delivers in order, so a repair completes a round trip of segments at once. The station took 100 ms of them for a slow recorder, and stopped the spacecraft for a round trip.
  That idled a pass with 45 ms of delay for 0.93 s of 20, and now for 0.06 s. Virtual time does not show it, because the recorder then takes no time.
- **The end of a pass.** Of 1,000 spans a second, about five lose more than their unrequested 14 rows, and all that follows the first is useless. The next pass had to repeat 156 MB.
  Spans of 8 interleaved groups share each fade. In virtual time, a pass of 1.2 Gbit/s lost 0.22 to 0.36 s at its two ends, and now 0.17 to 0.20 s.
- **Sixteen reads of 256 KiB** were renewed once in a turn of the loop. That held the link at 3.7 Gbit/s through three other changes, with no thread above 60 %. A rate that ignores optimizations is a limit, not a cost.

## Wrong guesses

- The first exemption from the throttle tested a field that only the ground sets. Its unit test set that field too.
- Repeats after LOS looked like duplicates. Claiming unacknowledged segments before sending them again gains only about 20 ms of the fast pass, and is kept.
  A range at a recorder that the ground hears is also no longer repeated because a later one is elsewhere. That was not measured alone.
- BBR, this host's default, was suspected on the connections to the radio and the recorder. Reno changed nothing that could be seen.
- Authenticating the hop's frames without encrypting them would save 5 %, and show the labels on the air. It was not built.

## What is still lost

| Of a pass of 20 s at 1.6 Gbit/s | Share |
|---|---|
| Framing | 0.014 |
| AOS until the first data: a hello and a disk read | 0.003 |
| Idle while the last parity is computed | 0.006 |
| That parity, and the frames in flight at LOS; estimated | 0.007 |

With a bucket, a file counts only when it is whole, which costs a further 0.01, and more for a spacecraft with few files.
At 5 Gbit/s the radio idled for 0.07 of that pass, mostly in gaps below 20 ms, while the spacecraft used 2.7 cores and 924 MiB. [Waits between threads](#waits-between-threads) follows that up.

With every recorder fault, seed 9201 is valid at 0.905. A disk that is damaged after a spacecraft's last pass loses bytes that no later pass of the scenario can repeat before the drain.
That is why one spacecraft has 0.26: its recorder is wiped 24 s after AOS, and a backhaul of 3 Mbit/s has by then carried at most 0.30 of that pass. With that site alone, on a busy machine, it had 0.19 with the wipe and 0.91 with only the other faults.
The new seeds 9401 to 9403 are valid too. Their yields of 0.92, 0.71 and 0.57 are from an overloaded machine.
One loss was avoidable: a restart of a recorder that held repeats from another site counted as its second failure, and the spacecraft bypassed it for 30 s.

## Waits between threads

These passes of 6 s at 5 Gbit/s ran on 8 cores of a machine that other jobs overloaded. The four processes took 13 to 16 s/GB there, so that rate would need 8 to 10 cores, and no run could reach 0.95.
Ciphers were 26 % of that time, system calls 24 % and copies 12 %. No thread was above 61 %, so execution traces were used to find the waits.

| Wait, as a share of the pass | Before | Change | After |
|---|---|---|---|
| The station's loop, for the thread that decrypts two thirds of a batch. That takes 60 µs, less than waking the thread, so the split gained nothing | 0.16 | Whole batches are decrypted ahead, and the loop takes them 2 ms later | 0 |
| The spacecraft's loop, for sealed frames | 0.17 | 16 batches in progress, not 4. The sealing thread also copies each block, which had been a sixth of the loop's time | 0.09 |
| The same loop, for sealed segments | 0.08 | That rose to 0.19, because one thread sealed more slowly than the loop now cut frames. Three threads share a batch of 4 ms | 0.13 |
| The station's TLS reader, for its loop. Its queue of 1 MiB was 1.7 ms of the radio | 0.24 | 16 MiB on connections that use no backhaul | Not traced |

**Wrong guess:** that the first three would suffice. The spacecraft then transmitted more in most pairs, but the recorder got no more: 2.1 to 2.5 GB (and once 1.0), against 2.2 to 3.0 GB. The simulated radio dropped what the station did not read, up to 370 MB, and the spacecraft's memory rose to 1.7 GB.

| Alternating runs; the radio could carry 3.7 GB | Recorded, GB | Lost on the way, of which about 35 MB are fades | Spacecraft, MiB |
|---|---|---|---|
| Before | 2.12, 2.46, 2.29 | 155, 102, 69 MB | 840, 738, 717 |
| All four changes | 2.83, 2.83, 3.17 | 30, 70, 44 MB | 860, 946, 1,005 |

These four changes are `8b64cc7d`, and are not in the product: they came too late for a run on an idle machine, and were reverted.
They were tried again on 0.5, on 8 cores. On a busy machine the same pass recorded 0.69 and 0.47 of its capacity with them, against 0.48 and 0.40, in alternating runs.
But one run of `imaging`, seed 2, had a radio yield of 0.941 with them and 0.963 without, and lost in its two gigabit passes. That is unexplained, so they stay out.
The last change was not measured alone. What stands in the way is processor time: nine passes of AES-GCM at 0.4 s/GB each, and three TLS connections through the kernel. The simulated radio alone takes 2.5 s/GB.

### On fresh virtual machines

`imaging --scale 10` on ten load machines of 8 cores had radio yields of 0.54 to 0.74, with idle gateways. Each backhaul ran at its rate until its recorder was empty, and only the passes of 1.5 and 1.6 Gbit/s lost.
A slice had counted the whole fleet's spacecraft, and so gave each node one processor. Without that, the yields were 0.72 to 0.92.
One slice then recorded 15, 84, 85 and 135 MB/s in the first 9 s of its fast pass, and about 200 afterwards. In those seconds the recorder spent 12 s/GB of system time on its tmpfs, against 2.7 later, and user time was normal.
That points to the cost of a new machine's untouched memory. Touching and freeing it beforehand did not remove that cost, presumably because the host takes freed pages back.

## Gateways

The first 60 s of `field`, seed 8301, cost the gateways 108.5 s/GB without recorders and 110.4 with them, side by side on 8 cores each. The uplink yields were 0.978 and 0.979. So recorders do not explain the 73 against 38 s/GB of a busy machine.

A download to a client was profiled at 600 Mbit/s on a busy machine, and not changed: system calls 22 %, the ciphers 18 %, the scheduler 15 %, copies 6 %. No single change would bring 5.1 s/GB to 4.

## HDTN

`f92cec5c`, a release build, on 8 cores while other jobs disturbed them. `bpgen-async` sent bundles of 1 MB over LTP, with the [earlier settings](peers.md), through a UDP relay with the same loss and delay, to `hdtn-one-process` and on to `bpsink-async`.
In its favour, the sender had no disk, and nothing was encrypted or put in order. In an outage, its contact to the sink began after LOS.

| Radio | HDTN | passvpn |
|---|---|---|
| 50 Mbit/s, no backhaul | 0.989 in 20 s, with bundles of 256 KiB | 0.987 in 60 s; 0.985 behind 20 Mbit/s |
| 1 Gbit/s, no backhaul, 10 s | 0.947 | |
| 1.6 Gbit/s, no backhaul | 0.797 in 10 s | 0.960 in 20 s, on one core |
| 5 Gbit/s, 10 s | 0.284, which is 1.4 Gbit/s, with a backhaul | 0.910, which is 4.5 Gbit/s, without |

HDTN's sender was at one full core from 1.6 Gbit/s on.
