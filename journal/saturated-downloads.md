# Downloads on a saturated gateway

**Problem.** At about one fleet for each gateway, [downloads fell to a fraction of the offer](scaling.md#ten-fleets-after-write-ticks). Each rule for a slow client or path also fired for a slow gateway,
and each moved bytes to a path that costs that gateway more. [custody.md](../docs/internals/custody.md#direct-downlink) has the rules that replaced them.

**Method.** One fleet's first 20 passes, moved to seconds 5 to 10 and cut at 50, on the field network. They offer 110 MB/s. Temporary counters gave each byte's path and each wakeup's cause.
The machine's load average was 50 to 400, and one build's cost varied by half between runs. So counts and shares are firmer than cores. Each figure is one run unless listed.

## Why not every byte was direct

| Cause | Share of the bytes | Now |
|---|---|---|
| A backhaul that is slower than the radio is not split between gateways | 8 to 9 % | Unchanged |
| A station sent a pass through the leader for a minute once 0.75 s of it waited for a client's gateway. All five such events of one run followed a burst, and no path was full | 0 on a quiet machine; up to 24 % on a busy one | The path must be full below 90 % of the radio's rate |
| A segment's deadline counted the commits of its read limit and its ACK against the client | Only with slow commits | It counts the client's own ACKs |
| A segment stayed in memory until its ACK was committed, about 0.4 s. The 80 MiB would so last for about 200 MB/s | Derived, not seen | It is freed at the ACK |

## Backpressure instead of the detour

A saturated gateway now keeps its streams, and withholds credit from their holders. Three gateways shared one core with busy loops from second 10, which left them 0.75 and 0.48 of it:

| Build | One busy loop: MB/s in three intervals of 10 s | Four busy loops | Direct, of the bytes sent, with four |
|---|---|---|---|
| Before | 58, 88, 108 | 28, 34, 43 | 0.43 to 0.74, of which up to 0.35 were dropped and fetched again |
| The rules above, and credit whenever a tick is saturated (35283ebb) | 90, 106, 110 | 48, 37, 61 | 0.77 to 0.92 |
| Only after half a second of saturation, and while a segment is 1 s late (f4af50ae) | Not run | 36, 59, 70 | Not read |

The parts of 35283ebb were not timed apart. Three tests in `direct_test.go` isolate them: before it, 0.26 of the bytes were direct after a burst, 0.38 on a path that only seemed slow, and a late client had 16 MB stored.

- **The first version cost airtime on gateways that were merely busy.** Two saturated ticks in thirty kept them in that mode, and each connection's slow start then throttled its pass: 86, 102, 108 MB/s against 90, 106, 110.
- **Ten fleets on ten gateways** were saturated most of the time. One gateway delivered 98 % of its bytes directly and stored 1 %; on 16 gateways before the change, that was 76 % and 4 %.
- **That run also showed a mistake.** A saturated gateway was served whatever the backhaul, since a starved leader never shows the rate that permits a split. Geostationary passes of 20 Mbit/s then fell from a yield of 0.93 to between 0.2 and 0.4. 363b0f26 keeps such a backhaul on one path.
- **The price** is that a client which trickles holds up its pass for up to 15 s, while its gateway is saturated. Pausing its stream on board would avoid that. It was not built, because credit is needed as well, for recorders.

## A test of these changes

By a model tester that wrote none of them. **Invariant:** a gateway keeps a stream from its leader only while it can take that stream's next byte.

| Fault | Evidence | Fix |
|---|---|---|
| The split of a slow backhaul, above | Two geostationary passes on six gateways that were made to report saturation: yields of 0.64 and 0.46, against 0.88 and 0.87 without it. Connections lost 40 to 65 % at first | 0.84 and 0.86. Four gateways on one core still showed the rate of a fast backhaul within 2 s, and their yield was 0.92 to 0.94, against 0.95 to 0.96. One run each, on a loaded machine |
| A new leader lacked bytes below a direct buffer, and the buffer's gateway took the stream back. Only a further segment started the timeout that ended this | The end of a reply on an open connection never arrived, in 18 timings of a leader's death in virtual time. The logic is older than the changes above | The stream stays with the leader until the gap is closed, and the holder is rewound |
| Past the overdraft, every direct segment was deferred, and no timeout ran. Stalled clients can hold that memory for any time after their pass | By reading, and a unit test | The stream goes through its leader |

- A window over all of a station's paths, as a recorder has, ended the overflow but not the collapse: 0.38 and 0.45.
- One starved run had ended its drain without progress, and its logs were gone. Five starved runs here all drained. The second fault may explain it, but that is not proven: a reply with a FIN restarts the timeout at each subscription.
- No seed had reached the code for saturation, so the seeds from 3750000000 now report it. At first it could outlast the fault phase, and seed 3750000200 then failed the check of reclaimed space:
  a saturated gateway that writes little postpones its checkpoint for as long as that lasts, unless space is low. That stays, and the fault now ends with its phase like all others.
- Not changed: a saturated gateway without free memory fetches nothing for a spacecraft of which it holds bytes. That ends with the saturation, or once the leader has those bytes.

## Where a byte's time goes

Three gateways had one core each. Cores are their sum, and a unit cost subtracts the first row.

| Load | Cores | s/GB (target) | Ciphers | System calls and fsync | Scheduler | Allocation, collection and copies | The rest |
|---|---|---|---|---|---|---|---|
| 20 passes without data | 0.37 to 0.49 | | 1 % | 16 % | 33 % | 7 % | 43 % |
| 110 MB/s to clients | 0.89 to 1.04 | 5 to 6 (4) | 20 % | 17 % | 20 % | 9 % | 34 % |
| 110 MB/s stored | 1.30 to 1.42 | 8 to 10 (5) | 19 % | 22 % | 17 % | 13 % | 29 % |
| 59 MB/s up | 1.70 to 1.79 | 22 to 24 (12) | 16 % | 22 % | 14 % | 14 % | 34 % |

No package of the rest exceeds about 6 %. Downloads alone take 1.4 to 1.7 cores on six gateways, and 1.3 to 1.5 on three, when all share 8 cores.
One fleet without its uploads took 1.95 cores on three gateways of one core while its streams opened, and 1.45 with one killed; the target is 1.3. That run was valid and drained, with a downlink yield of 0.886 and 2,780 overload refusals.
On six gateways that shared 8 cores it took 2.5 to 2.7, of which ciphers were 9 %, system calls 15 % and the scheduler 16 %.

**What stands in the way is the wakeup, not the byte.** The same 110 MB/s take 1.4 cores when the gateways have eight, 0.95 when all three share one, and 0.7 beside a busy loop, because their batches then grow.
With eight cores they wake about 6,500 times a second, and no cause has a third of that. So a lightly loaded gateway overstates what more load would cost.

| Change | Its own gain |
|---|---|
| A client's gateway reports progress only with its renewals (926ef69d) | Requests to holders: 530 to 355 a second |
| Timers under 200 ms have a heap of their own (69060905) | A timer without delay beside 5,000 others: 350 to 480 ns, then 65 to 125. The heap was 1 % of a gateway of ten fleets |
| An upload no longer ends the pacing of WireGuard reads, and a read resets only the headers that it used (daf24db6) | Not measured. That input took 31 % of a gateway while an emulator delivered packets singly, and 3 % in the next run, whose emulator sent batches |
| Urgent messages are sent twice only after a loss in the last 1,000 packets (eee6c985, removed by 671a949d) | None, side by side without data: 0.37, 0.40, 0.41 cores against 0.36, 0.41, 0.40 |
| The transport's poller sleeps until a multiple of 4 or 8 ms (not committed) | On one gateway of three, 8 ms saved a fifth with downloads alone, and nothing with a fleet's small writes |

Reusing the buffers of deliveries would save about 5 % of a download's cost. It was not built: one early release would send a customer another's bytes.

## Memory

Release 0.3 held the heap at 400 MiB, or 1.5 times its live data. [The limit now follows the machine](overload.md), and the heap grows to five times its live data: 355 MB gave 1.7 GiB with one fleet, and 540 MB gave 3.5 GiB on 16 gateways.
That is the whole difference, and `memory_limit_bytes` restores the old size. Freeing segments at their ACK lowered the RSS of gateways with downloads alone from 275 to 425 MiB to 135 to 210 on three gateways. On six it stayed near 200.
