# An audit of the promises

## Problem

The scenarios and the checker were written with the product. Their gateway faults never overlap, and nearly all of their
traffic lives for a day, so an expiry seldom meets a failover. The audit used new workloads, and a second check of each history
that shares no code with the checker.

## Workloads

Each has 5 to 8 spacecraft and lasts 180 s, except the last (240 s).

| Name | Aim |
|---|---|
| `expiry-race` | Lifetimes of 2 to 30 s across gaps and gateway faults |
| `quorum-loss` | Two or three gateways killed, paused or partitioned together |
| `disk-loss-and-crash` | One gateway lags, the second loses its disk, and the third stops |
| `gateway-churn` | Five gateways, a fault every 2 s, three overlapping stations |
| `small-queue` | A 1.5 MB queue, always full, through changes of leader |
| `station-at-los` | Stations paused, cut off, restarted or given a wrong clock at LOS |
| `spacecraft-restarts`, `spacecraft-disks` | About 60 kills and pauses; 24 disk faults |
| `clock-steps` | Steps of up to 55 hours, with restarts while they hold |
| `no-faults` | Passes of 3 to 18 s behind a 150 ms backhaul |
| `slow-links` | 9.6 to 64 kbit/s up, with up to 25 % loss |
| `all-faults` | Faults on all three roles at once |
| `reply-rollback` | A spacecraft's log is truncated while 12 replies are being saved |

## Bugs

No run showed wrong content, a duplicate, a frame more than 2 s late, or saved uplink bytes that vanished without a report.

| Symptom | Cause | Fix | Did the checker see it? |
|---|---|---|---|
| Clients of cut streams never got a RST: 14 in three runs | A gateway that had just regained quorum withheld the RST, committed the detachment, and lost the device | Detach only after the client is heard following the RST | No: it skipped cut streams |
| A refused connection opened at the payload, and stayed open without an outcome | A partitioned gateway committed the SYN after the device's new owner had listed its connections | The abandoned stream is offered to the owner | Yes. The simulator attaches such streams itself, which hid it |
| 66 replies lost with a spacecraft's disk had no event | The stream was already `delivered` | A `reply_expired` event | No: a RST sufficed |
| A reply never ended after a rollback | The payload cannot retransmit bytes that it saw acknowledged | A gap that lasts 130 s resets the connection. `reply-rollback` went from 11 such replies to 0 | Yes |
| New connections waited for 20 s under `partition_out` | The gateway heard its peers, so it reported itself healthy | Peers announce that they do not hear it. The wait fell to 1.2 s | As a figure only |

The first fix of the missing RST waited until transmission was allowed, and then 1 s more. Three clients in the next three runs
of `disk-loss-and-crash` still hung, probably because the RST went out on a session that the client had left.

## Limits that remain

These are now in [the guarantees](../docs/guarantees.md).

- A spacecraft's plain restart fails the streams in transit: 2 to 35 of about 2,000 in `spacecraft-restarts`. Sending them again
  could run a command twice after a rollback. Connecting only once the ground has confirmed the spacecraft's record would remove
  both risks, at the price of a round trip for each command. [Holds](spacecraft-restart.md) later narrowed this.
- A datagram that is sent to a failing gateway can vanish without an ICMP error or an event. [Part of that was fixable](spacecraft-restart.md#related-limits).
- A lifetime starts at the commit, so during a gateway fault a datagram can arrive seconds after the sender's own deadline.

## Review of changed checks

| Change | Verdict |
|---|---|
| 1e8e235 replaced the saturating load of the cluster change tests with a light one | Loosened. 050f17f restored the load |
| e4dada4 let any failed open excuse any cut in the simulator | Loosened. It now excuses only a stream without bytes; 1,600 new seeds pass |
| e4dada4 lets a rolled-back spacecraft report a sent datagram expired | Narrower than before, and a documented limit |
| 715633a requires one segment file instead of a number of bytes | Stricter on segments, but nothing bounds a checkpoint's size any more |
| a1a3d01 no longer expects two of three restarted gateways to recover | Right, since recovery needs all three. A late station replaces the late gateway, which is no longer tested |
| b64add3 dates a rejected write by the station's timestamp | Sound: the rule for forwarded frames is unchanged |
| 51d0eb4 lets a restart fail a stream that has carried no byte | Relaxed to match 8c5027d. Slightly too wide: it also covers an established connection that is still idle |
| f4dc35c requires every row of a scenario without contacts to be delivered | Stricter |

The audit changed the checker too. It now requires a RST at the client of a cut stream, and an event for a short reply, except
after a rollback, and it no longer excuses a second delivery after a rollback. It accepts two cases that it wrongly reported: an ICMP error lost with a gateway that failed within 0.5 s, and a
`no_quorum` refusal that a later repeat of the SYN received. After a spacecraft's disk fault, the drain waits up to 200 s for a stalled row.

## Runs before the last fix

Most ran on virtual machines of 4 or 8 cores, with new seeds in each round. "Saturated" runs are invalid, and had no violation unless one is named.

| Full scenario, seed 7301 | First run | Later runs |
|---|---|---|
| `mass-los` | Saturated | |
| `overfull-queue`, `wrong-plan` | Valid | |
| `handover-chain` | 2 lost ICMP errors | Valid |
| `gateway-faults` | Saturated | Valid; saturated |
| `gateway-disk-faults`, `station-faults` | Saturated | Valid |
| `spacecraft-faults` | Saturated | Saturated, with 1 reply that never ended; valid |

Of 50 runs of the new workloads, 38 were valid, 9 had the violations above, and 3 were only saturated. One more failed at its start, before its shortest passes were lengthened.

In `overfull-queue`, 64.5 GB were offered. The gateways' peak memory was 342 MiB at a backlog of 1.3 GB, 392 MiB at 3.1 GB, and 415 MiB at 4.1 GB.

## Runs after the fixes

None of these had a violation. The new workloads used the seed of the first round.

| Commit | Valid | Saturated |
|---|---|---|
| ed26ea8 | All 13 new workloads, `overfull-queue`, `wrong-plan`, `gateway-faults`, the CCSDS scenario | `mass-los`, `handover-chain`, `gateway-disk-faults`, `station-faults`, `spacecraft-faults` |
| e86a1ee, which stops a second delivery after a rollback | `spacecraft-restarts`, `spacecraft-disks`, `reply-rollback`, `all-faults`, `clock-steps`, `station-faults` | `spacecraft-faults` |

- `mass-los` never had a valid run on 8 cores. On 32 cores, at 93c5f61, it was valid. An earlier run of the CCSDS scenario was saturated.
- One machine was lost during `station-at-los`, for an unknown reason. The repeat used 1.5 GB of its 16 GB.
- The failover stall exceeds 1.5 s: 2.4 s in `gateway-faults`, and 3.0 s in the valid run of `gateway-disk-faults`.
- With short passes and many small or paced streams, most new workloads had a mean uplink yield of 0.58 to 0.84. [pass-yield.md](pass-yield.md) examines the cause.

# The second audit

It followed pass-through, holds, requeued datagrams, preloaded frames, reordered log writes, faster takeovers and suspended streams. It again used new workloads, and a second
check that has no exemptions, so that each of its findings is read by hand.

| Workload (150 s) | Aim |
|---|---|
| `download-failover`, `download-expiry`, `download-disks` | Fast and slow readers under a gateway fault every 5 s; with lifetimes of 2 to 25 s; with damaged disks at both ends |
| `download-quorum-loss` | Each gateway fails on a schedule of its own, for up to 9 s in every 18 s, so faults overlap in every way |
| `holds`, `holds-rollback` | Payloads off for half of the time, and a restart every 12 s; with old, truncated and corrupt disks |
| `datagram-requeue` | 300 datagrams a second, passes of 2.5 to 7 s, and changes of leader |
| `faults-at-aos` | A fault within 0.5 s of most AOS, and a wrong plan for 60 % of passes |
| `mixed-writes` | Small, paced and bulk writes, while all gateways are killed at once or lose a disk |
| `idle-takeover`, `shard-moves`, `all-roles` | About 1,000 idle streams; five gateways; faults on every role at once |

## Bugs

No run showed wrong content, a duplicate, a late frame, or saved bytes that vanished.

| Symptom | Cause | Fix |
|---|---|---|
| Every connection opened during a leader's pause was reset | The leader woke as its successor died, and answered "not found" from its old state. Only one of four such replies waited for a barrier | All do |
| Clients hung for good | Probably two causes: a gateway without a current claim opened the stream after the owner's only lookup, or a late refusal detached it. Neither was traced in a run | The leader offers a connection without an edge to the owner after 10 s |
| A download was reset after 2.9 MB | Its first SYN had been refused for lack of quorum, and that call's late cleanup detached the stream that a repeated SYN had established | The cleanup does nothing once an edge has attached |
| A refused connection ended `failed`, blaming the payload | The spacecraft's report of its own RST came before the rule for `cancelled` | The rule covers it |
| A `no_quorum` refusal had no event | The gateway kept it in memory, and was killed before quorum returned | The file `refusals` |
| After a spacecraft restart, 11 and 19 streams in two runs were accepted before earlier ones | A handshake behind a held stream was already committed, so the new boot completed it at once; a failed stream between two others broke their chain; and netstack ignores a repeated SYN on a half-open connection | Commits are ordered too; the chain skips ended streams; a redial resets first. The first two left 5 of the 11, and all three left none |
| After a second restart, 7 held streams waited 130 s, and were overtaken | The redial chose the ISN of the half-open connection again, and its bare ACK was ignored | A bare ACK restarts the handshake |

The checker missed the wrong order, because it compared only first SYNs. It now compares accepted connections too.
The first three fixes took connection resets in 15 runs of `download-quorum-loss` from at least 136 to 0. The simulator had passed 6,000 new seeds on the faulty code.

## Findings that were not bugs

- In `holds`, 13 % of streams end `failed`. Over half have lifetimes too short for a hold. Many others were released as the spacecraft booted in a new contact: the simulated radio
  reports lock without its delay, so with 40 to 90 ms of it, the ground cannot prove that the boot came first. Waiting a round trip at every late AOS would avoid that, and delay every command. It was not built.
- Six clients never connected, apparently because the RST was lost and each repeat of their SYN, up to the one after 63 s, met another fault or its recovery. The checker still reports this.
- Netstack accepts two connections in either order if their ACKs arrive together (28 % of 72 tries). A test of the order must look at packets.

## Review of changed checks

| Change | Verdict |
|---|---|
| An empty first connection is excused after truncation and bit flips too | Accepted: either can leave exactly an old disk. It must now also have had no FIN |
| The test of the rollback marker was removed with the marker | Accepted. A detected rollback can now give that empty connection, which happened once; the guarantees say so |
| The simulator compares a client's bytes with the read limit, not the stored bytes | Needed by pass-through, and paired with a new check of `reply_expired` offsets |
| The simulator's `mayBeInDoubt` | Narrower than the rule that it replaced, although one stall excuses every later restart |
| A station test expects 15 feedback samples, not 140 | Follows the design; the checks of each sample and of the rate are unchanged |
| Link yield is counted until 0.15 s plus the radio delay after LOS, not 0.2 s | Sound: nothing is transmitted after LOS |
| A lost ICMP error is excused during a gateway fault | Wider than described above: it covers the whole fault and 10 s more. That is needed, since up to 99 in a run were lost as clients changed gateway. The event is still required |
| A late RST is excused if quorum was lost at the first SYN | Sound: it needs a `cancelled` event, which needs 0 saved bytes |
| The drain waits 200 s after a rollback | Sound: it excuses nothing. The bound of 130 s is not checked there |
| The shard's P3 test waits for the event with the final offset | Sound: it requires the same offset, and earlier events rightly have smaller ones |
| `TestGatewayChangesUnderLoad` runs alone on two cores | Accepted: its load, faults and timeout are the same |
| SYN order is not checked within 0.5 s of a payload's reconnection after a restart | This audit's own change. First SYNs are lost until the payload's socket reconnects. The rule for accepted connections covers that time, with no tolerance |

## Final runs

Each ran on a machine of 4 or 8 cores. The full scenarios kept their data in memory, except `overfull-queue`, and none was saturated.

| Run | At 9a5b5cf | With 42e6e45 and fdaa0dd |
|---|---|---|
| The eight full fault scenarios | Valid; gateway memory at most 420 MiB | Valid, with a new seed |
| The CCSDS scenario; a simulated day of the fleet | Passed | Not repeated |
| New simulator seeds | 10,200 passed | 4,500 passed |
| `holds` | Wrong order, fixed by fdaa0dd | 12 valid, 2 saturated without a violation, 2 with a wrong order |
| `download-quorum-loss` | Valid. Of 10 earlier runs on the same code, one had a client that never connected | One client got no RST |
| The other ten workloads | Valid | Five were repeated, and valid |

Two runs of 480 s, the second at 9a5b5cf, had each gateway and one spacecraft on its own machine. All gateways lost power together 7 times, and the spacecraft 5 times.
A gateway's and the spacecraft's disk were each slowed to 10 operations a second, and each filled, for 40 to 45 s. Of 6,508 streams, 3 ended `failed` and the rest were delivered, with no operator step.
The checker cannot see a full disk, so it called both runs invalid: for 13 `disk_full` refusals within 4 s of a gateway's disk filling, and 3 waits while the spacecraft's was full.

## Open faults

- **Order after a restart.** In 2 of 16 runs of `holds`, 4 and 5 streams were accepted before earlier ones. In the two cases read, the earlier stream was first dialled just after a restart, while the payload was off.
  A guess: an older held stream is dialled later, its half-open connection answers, and `overtakeTimeout` then takes the position of every dial before it.
- **A missing RST.** One client of an expired stream got none. It expired while all three gateways were partitioned. That was once in 56 runs after the fixes, and its cause is unknown.
- **A connection without an answer.** Under overlapping gateway faults, six clients were neither accepted nor refused, although their `refused` events exist.

Both workloads last 150 s, with three gateways, two stations for each spacecraft, links of 2 and 30 Mbit/s and 1 % loss. Rates are for each spacecraft.

| | `holds` | `download-quorum-loss` |
|---|---|---|
| Passes | 8 spacecraft; 10 to 25 s, from 2 s of overlap to 10 s apart; a fifth defective | 6 spacecraft; 8 to 25 s, from 3 s of overlap to 8 s apart; 30 % defective |
| Rows a second | 2 commands of any priority, half with lifetimes of 15 or 40 s; 0.2 pushes; 0.2 pulls | 1.5 commands, 0.3 pushes, 3 datagrams and 0.55 pulls; half with lifetimes of 5 to 12 s |
| Faults | For each spacecraft, `payload_off` for 4 to 22 s, 4 to 14 s apart. Independently, `kill`, `terminate`, `kill_during_recovery` or `pause` for 0.3 to 3 s, 4 to 16 s apart | For each gateway independently, a kill, a pause or any partition for 0.3 to 9 s, 4 to 22 s apart |
