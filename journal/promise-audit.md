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
check that has no exemptions, so that each of its findings is read individually.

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

## Faults that it left open

All three are now fixed. The scenarios `payload-outages` and `quorum-loss` resemble the two workloads that found them.

- In 2 of 16 runs of `holds`, streams were [accepted before earlier ones](connection-order.md).
- One client of an expired stream [got no RST](edge-faults.md#a-rst-or-the-answer-to-a-syn-never-arrived), and six were neither accepted nor refused.

# The third audit

## Problem

The first two drove only TCP and UDP from engineers. They did not test isolation, revocation, the commands, file transfers, events, webhooks, or traffic that a payload starts.

| Instrument | What it does |
|---|---|
| `TestInterfacesKeepPromises` | Starts five operations a second, of 15 kinds, while gateways and spacecraft fail and the clients themselves are killed. Each has its own port, so its exit status, streams, events and received bytes can be compared |
| `TestNoInterfaceReachesAnotherCustomer` | Another customer's administrator tries every path of the OpenAPI description, the dashboard, the file agent and the tunnel |
| `TestGatewayThatMissedARevocationNeverAcceptsTheKey` | Revokes a key while a gateway is killed, paused, partitioned or wiped, and uses it as that gateway returns |
| `cancel_contacts`, `fill_disk` | New actions: plan edits under load, and a full disk that the checker knows of |

| New workload (150 s) | Aim |
|---|---|
| `flapping` | About 90 pauses and partitions of 0.35 to 1.1 s, around the failure detectors' timeouts |
| `rolling-terminate`, `five-gateway-overlap` | Overlapping SIGTERMs; overlapping faults on five gateways |
| `lagging-follower` | One gateway is away for 6 to 12 s under heavy ingest, and another fails as it returns |
| `one-engineer` | Eight streams a second in one order, with payload outages and restarts at both ends |
| `holds-without-quorum`, `full-queue-without-quorum` | Those earlier workloads' conditions, while quorum is lost |
| `long-outage` | No quorum for 35 to 70 s |
| `crash-during-rebuild` | All gateways are killed within 2 s of one's return with an empty or old disk |
| `plan-edits` | About 85 cuts of passes in progress, with gateway faults |

## Bugs

No run showed wrong content, a duplicate, a late frame, saved bytes that vanished, or another customer's data. The new workloads found nothing; the other interfaces did.
The simulator found [two stalls](simulator-bugs.md), numbers 20 and 21. Each needed about 20,000 seeds, so a run of 10,000 can miss such a bug.

| Symptom | Cause | Now |
|---|---|---|
| A revoked key listed and opened streams, and its bytes reached the payload | A gateway that had been paused or partitioned trusted its old registry | [Leaders check again](revocation.md) |
| `send` hung although its stream was delivered | Another writer had saved the bytes and the FIN. The upload neither wrote nor discarded its own copy | It discards them |
| `stream list` showed a failed stream as active, and omitted a saved one | A deposed leader answered from its old state | The read waits for a barrier |
| `--cancel-streams` left a revoked device's datagrams queued | Nothing could remove a datagram | They are dropped |
| A repeated idempotency key with other content of the same length reported `delivered` | Delivered bytes are gone, so they cannot be compared | `send` says so. The limit is documented |
| The agent could delete an outbox file that had just replaced a sent one | A check, then a removal by name. Read in the code, not reproduced | It renames first |
| Commands failed with only "context canceled" | The cause of the cancellation was dropped | It is named |

## Planted bugs

The checker's tests plant violations in histories. These were planted in the product, and run in a short scenario.

| Planted bug | Scenario | Violations |
|---|---|---|
| Bytes are acknowledged before their commit | `gateway-faults` | 1 of P1 |
| The station's gate never closes | `mass-los` | None. No frame was late, presumably because the gateway stops at LOS by itself |
| A station writes each batch again after 3 s | `mass-los` | 1,364 of P2 |
| A refusal has no event and no ICMP error | `overfull-queue` | 125 of P3 |
| No replay window | `handover-chain` | 49 of P4, and others |
| Nothing expires | `station-faults` | 7 of P5 |

## Findings that were not bugs, or are unexplained

- Three runs of the interface test shared a machine whose load reached 250. Commands were refused or timed out. In one, with the race detector, 19 streams of one spacecraft were still undelivered at the test's timeout, shortly after the load fell.
  Four runs with deliberate CPU starvation, and two with a radio or a spacecraft paused for 25 s, all drained. So starvation is the likely cause, but that is not proven.
- In one of those three, a refusal had no event. A gateway was killed in the same 0.1 s, which is a documented limit.
- `send` exits with 1, not 4, if its stream expires during the upload and is not yet settled. That is deliberate: 4 would invite a second send.
- A datagram with a lifetime of 25 s arrived after 55 s. No gateway had quorum meanwhile, and a lifetime starts at the commit.
- In another measurement on separate machines, a few first packets of new tunnels left no record. None of 8,400 such datagrams was lost here, so loss before the gateway remains a guess.
- The payload of a vanished client got its RST after 21 minutes, not 15. That run had a takeover, which restarts the time, and the starvation above, which does not count towards it.

## Review of changed checks

| Change | Verdict |
|---|---|
| A `disk_full` refusal is right during a `fill_disk` fault | This audit's own. It needs both the injected fault and that reason in the event |
| A write that the modem rejects is excused for 2 s after `cancel_contacts` | This audit's own, for a new action. The radio may get the plan before the station |
| A handshake is timed in the packet path, without the tolerance of 0.25 s | Stricter. The old times lagged on a busy machine, and gave false violations |
| SYN order is not checked for 0.5 s from the payload's reconnection, instead of from the restart | Accepted: the time is as long, and now starts where SYNs can arrive. A slow start probably caused one false violation. The rule for handshakes covers that time |
| On two cores, CI skips six scenarios that measure speed, and runs most packages only with the race detector | Accepted: every fault scenario still runs |
| The roaming test allows 10 s plus four times the median, not 10 s | Accepted. On a slow machine it can miss WireGuard's 15 s timer, but the tunnel's unit tests cover that |
| The follower tests use 1 % of the rate instead of 3 %, and 80 % instead of 100 % | The first follows a lower threshold in the product. The second is stricter |
| A late refusal must be marked refused and keep its connection, instead of being detached | Follows the design, and is as strict |
| A fencing test waits for the last ACK, and sets its client's endpoint again | Only its setup changed |
| The isolation test saves its streams before the pass | This audit's own, and only its setup. In a pass, `send` to a closed port rightly failed in 3 of 72 runs |
| The interface test waits 1 s after a refusal, and does not count it as an attempt | This audit's own, and accepted in a second review. The command must still succeed |
| Delivered bytes leave the checker's queue only after 2 s of two-way link with quorum | This audit's own; see below. A test shows that one failed gateway excuses nothing |
| The tests of a payload that was off, and of the contact list's limit, were moved | The same checks, or more |

## Final runs

Each commit had new seeds, on machines of 8 cores. Data was in memory, except in `overfull-queue` and the interface test. No run was saturated.

| Run | 6f908b7 | 526a3e3, which fixes bug 20 | faa748a, which fixes bug 21 |
|---|---|---|---|
| The eight full fault scenarios | Valid | Valid | Valid; gateway memory at most 420 MiB |
| The second and third audits' workloads, `payload-outages` and `quorum-loss` | 33 valid | 33 valid | 26 valid, and 1 with 5 `wrongful_refusal` |
| The CCSDS scenario | Valid | Valid | Valid |
| The interface test, six runs of 150 s | 5 passed | 6 passed | 6 passed |
| Simulator seeds | 1 of 17,900 failed | 1 of 28,200 failed | 18,000 passed |
| A simulated day of the fleet | Passed | Passed | Not repeated |
| Power losses of all gateways, on separate machines | 8, and full and slow disks: valid | 7, two of them just after a wipe: valid | Not repeated |

- The five refusals were right. Quorum was lost from a delivery until LOS, and the next pass was receive-only, so the ground still held 144 kB that the checker had freed. The same history is valid with the corrected checker.
- The failed interface run had repeated two `pull`s ten times within 0.5 s, while the queue was full. Its seed passes with the corrected test.
- At faa748a, 85,801 streams were delivered, 1,710 expired and 2,260 failed, all of the last after spacecraft restarts. In `payload-outages`, about 13 % still fail.
- Seven earlier runs on a shared machine were saturated, and had no violation.

# The fourth audit

Earlier audits passed while a payload read a wrong byte, because they used the product's own checker, payloads and limits. This one was written by a model that
wrote none of the code, and judges only what sockets, the API and the radio's record show. All runs shared 32 cores with other work, at a load of 40 to 430.

## Method

`TestAuditOfPromises` needs root, and takes about 50 s by default. The long form:

```sh
go test ./test -run TestAuditOfPromises -v -timeout 30m -audit.duration 4m -audit.streams 40000 -audit.seed 11
```

- **Ends.** Two laptops with wireguard-go and six payloads behind TUN devices, each a network namespace with the kernel's TCP. Listeners have Python's backlogs, 128 and 5.
- **Paths.** Backhauls of 60, 150 and 600 ms with 0.1 to 1 % loss; engineers at 60 ms and 0.5 %; radio loss up to 3 %. Stations and gateways lose every packet for 2 to 20 s.
- **Plan.** Passes of 24 s with a handover. A sixth fail, and a sixth end early, so data is nearly always staged.
- **Traffic.** 40 flows a second: API streams, connections and datagrams in both directions, with aborts, cancellations, short lifetimes and opt-outs from staging. One burst is queued, of which a quarter expires at one instant and a quarter is cancelled in one request.
- **Faults.** One at a time in each role, so up to five overlap: kill, SIGTERM, pause, wipe, rollback, loss of unsynced bytes (also on all gateways at once), a clock step of 100 hours, and a one-way partition. From 4 minutes on, a voter is demoted and a second one crashes. Only one of three spacecraft loses its disk, so the other two may fail nothing.

| Promise | Check |
|---|---|
| P1 | Every byte is compared. One connection for each stream. The kernel's `tcpi_bytes_acked` arrives. A FIN follows only a whole stream. Replies too |
| P2 | No `late_frame` over 2 s in the radio's record |
| P3 | Each send is saved or refused, and nothing refused arrives |
| P4 | No datagram arrives twice or changed |
| P5 | The last pass ends every stream. No expiry is early. No first byte of an upload comes 5 s after its deadline. A confirmed cancellation holds |
| True outcomes | One outcome event, with a cause. The receiver has between `delivered_bytes` and that plus `in_doubt_bytes` |
| Order, isolation | The order of `accept` for each engineer, priority and port. Each flow has the right receiver and source |

Not checked here: delivery in the *next* pass, P2 downward, an event for each refusal and datagram expiry, a station that alters segments, real power loss, and the speed targets. The API's path is not impaired.

The staging rules were also checked outside that test, with all gateways killed before AOS. A staged command arrived. A recalled one, a datagram, an opt-out and a stream that expires before LOS did not. With `max_autonomy_s` of 3, nothing did.

## Faults found

No run showed a wrong byte, a second delivery, a false outcome or a late frame. Each fix has a test.

| Fault | Cause | Fix |
|---|---|---|
| Queued streams failed with no node fault, in both directions | The edge let a handshake wait 20 s, assuming that Linux keeps it for 63 s. Once half-open connections fill half the backlog, Linux keeps each for 7 s | Repeat it after 5 s |
| One failover stranded 167 streams from payloads | Custody kept the record of a handshake that the edge had reset in order to repeat it | Retract the record first |
| Those streams stayed `active` for 72 hours without an event | Only a refused SYN was reported | An `abandoned` event |
| One stream overtook 1,058 | A released stream that changed priority, as an aborted upload does, joined two chains of predecessors | It keeps its chain |
| 25 commands ran 29 s after their deadline | A restarted spacecraft had no clock, and looked again only after a minute | The commit of a connection checks the deadline, and a short lifetime waits for a clock |
| Bytes arrived 13 s after their deadline | A new leader resent them before its first expiry command (inferred from the times) | The link reads no bytes past their deadline |
| A cancellation blocked later staged streams in a pass without a backhaul | Their sealed openings named the recalled stream | Stage the successor again |
| 41 of 51 opens that were refused with `no_quorum` left an empty stream | The call went on, and a keyed stream cannot be cancelled | Stop the call |

Stranded streams first appeared in 2 of 49,551 flows. A packet capture explained them in a run with only connections from payloads, about 12,000 in 100 s, and 16 gateway faults. One run each:

| Build | Stranded |
|---|---|
| Before | 409 |
| Handshakes repeated after 5 s | 180 |
| And retracted first | 250, of which 230 had SYN cookies at one failover |
| And at most 24 committed ahead for a device, instead of 256 | 10 |

So the retraction's own gain is not separated. That queue drained at roughly one connection in each round trip of a laptop, which took several minutes.
A wrong guess was that a successor resets a SYN-ACK of an unknown flow. Sending the last ACK before the commit was rejected without a trial: every failover would then give a server an empty connection.

## Runs after the fixes

| Seed | Duration | Flows | Result |
|---|---|---|---|
| 1 | 25 s | about 2,100 | Pass |
| 5 | 4 min | 49,554 | Pass |
| 2 | 4 min | 39,465 | **Fail:** 1 command ended `failed` (`connection_reset`) on a spacecraft with a counter and an intact disk |
| 11 | 4 min | 49,479 | **Fail:** 3 such commands |

That spacecraft had crashed while it was connecting the burst, so these match the first open fault below. No packet capture confirms that. The outcomes were true, and the check was not relaxed.
A run without counters (8,974 flows) passed before the fixes.

A real gap of 86 minutes ended four ssh sessions after 20 minutes. That was the client: on Debian, `BatchMode yes` implies `ServerAliveInterval 300`. The guide now names the setting.

## Upgrade from 90501a9

| Case | Result |
|---|---|
| `up`, after 54 minutes of commands | Streams, events, jobs, usage and audit log were identical. 159 old and 200 queued replies were right, and 366 streams had one `delivered` event each. Keys, profiles, an invitation and a revocation held |
| `cluster init`, configuration unchanged, kernel TCP at both ends, stopped with SIGTERM and again with SIGKILL | 222 of 222 streams arrived once. An upload and an 80 MB download continued on their open connections |
| A push in flight when its agent restarts | `interrupted`; `job retry` installed it |
| The old `radio` with new stations and spacecraft | Served both `cluster init` runs, with a handover |
| The old pages' engineer, API and local-cluster commands; 104 commands and 400 flags in `--help` | Work. `--cancel-streams` is no longer listed. Not run: image pushes, plan imports, `connect --tun`, rsync, systemd and the benchmark |
| Old client, new agent | `push`, `pull` and `connect` work. `receive` exits 1 for batches and parts, names the cause, and loses nothing |
| Rolling upgrade and downgrade under load (`-audit.upgrade`), to a build that also offers version 3 of the node and link protocols | 5,899 flows, no violation. The formats were equal, so this tests only the negotiation |

## Limits and exemptions

**No design avoids these.**

| Limit | Reason |
|---|---|
| `write` is no ACK; more may be saved than was seen; a lost SYN, RST or datagram; `outcome_unknown` | The last message can always be lost |
| "Delivered" means the receiver's TCP | An unmodified server sends nothing else |
| A spacecraft's lost or old disk, a crash without a counter, and the empty connection or unreported RST after one | The state is the same whether or not the stream was delivered |
| `unconfirmed`; a cut-off station follows its last plan and misses a recall; a revocation cannot undo a delivery | No message can reach the node. `max_autonomy_s` bounds the station |
| A vanished client; SSH and TLS wait; a full disk or a payload that is off; NAT needs a floating address | Silence is not an end, and the other party is unmodified |
| A slow replica after a second fault; `refused` events without a quorum | There is no majority to write to |
| A lifetime starts at the save | The sender gives no time |

**These are choices, and the promises hold with them:** local ACKs behind `connect` and `proxy`; the 15 minutes of RSTs and probes; 5 to 7 s until `no_quorum`; merging; pass-through near LOS; the trickle;
the order of bytes, of silent ports and after a priority change; what customers can infer of each other; global account names; the operator's tokens; a cut-off gateway's stale status; Linux, IPv4 and the simulated radio;
and the simulator's model of the edge, which is why it found neither handshake fault.

**These are avoidable, and remain faults.**

- A refused open that had reached a leader leaves an empty `queued` stream if its withdrawal (below) is lost. This checker exempts it.
- The lifetime of a payload's bytes is no deadline: with 15 s, bytes arrived after 100 s. This checker exempts it.
- A spacecraft expires its waiting datagrams at each restart, even with a counter that could cover them.
- Bytes on board for an established connection get a new lifetime there.

| Exemption in the benchmark's checker | Verdict |
|---|---|
| An empty second connection, or a reset reply, after a rollback; `failed` after a disk fault; one rejected write at a pause; repeated SYNs after a restart; datagrams lost in faults; no time bound without a majority | Unavoidable |
| Credit beyond the queue limit at a change of leader; a pass counts as used from a quarter of its volume | Choices |
| A client's RST without an outcome, if any fault overlaps its life | Too wide: no fault of a gateway or station may reset a connection |
| `delivered_bytes` above what a reset payload read | Too wide: Linux returns acknowledged bytes before the error |
| The order of accepts is not checked in the drain | Too wide |

This checker has none of the last three. They have since been narrowed in the benchmark too: only a fault of the spacecraft's disk excuses a RST, and the other two are gone. All short scenarios stayed valid in four runs.

## Follow-up: commands that failed with a counter

Seeds 2 and 11 did not repeat the failure in two runs each; in the traced runs no crash met a handshake. So the audit was changed to kill the spacecraft during a burst of 20,000 commands,
with a server (backlog 128) that pauses 150 ms at 1 % of its accepts, and each handshake step was logged. That failed far more commands than the seeds had. None had reached the server,
and nearly all were between commit and last ACK at a crash. Three priorities with 128 dials each overfill the SYN queue; SYN cookies are inferred from that and from the fix, not captured.

One run for each count, at a load of 35 to 95. The delay is `command_delay_p99_s` of 500 queued commands to one port.

| Design | Failed in 20 crashes of 0.1 s | In 6 crashes of 8 s | Delay, one engineer | 20 engineers |
|---|---|---|---|---|
| Before: a window of 256 commits | 1,836 | 578 | 0.45 to 0.68 | 0.34 to 0.51 |
| A window of 24 | 108 | | | |
| A window that shrinks unless commits limit the rate | 535 | 276 | 1.13 to 1.20 | 0.49 to 0.54 |
| That, and waiting dials reset their half-open connections | 62 | 114 | 1.22 to 1.23 | 0.53 |
| The resets, and a window of 120 | 2 | 249 | 0.80 to 1.11 | 0.40 to 0.44 |
| **The resets, and a window of 64** | 5 | 1 | 0.67 to 0.96 | 0.41 to 0.46 |

The other designs were not committed. Five of the last six failures were handshakes that the edge had just reset for a slow server. Retracting those first would save them, but let later ones overtake.

No design removes the last case. Some commit must be the last before the first byte. A crash just after it, and a crash after the server has read the command, leave the same disk and counter.
If the payload then has no socket, it answers both with the same RST. Committing after the handshake, as proposed earlier, only changes which timeout removes the socket.

**Refused opens.** The gateway now withdraws a keyed open that it refused. Custody cancels the stream and frees the key only if that call alone has used it.
A timeout for unconfirmed streams was rejected: a lost confirmation would then remove a stream whose ID a client has.

**Found, and not fixed.**

- In two of these runs, later streams overtook one TCP stream on a spacecraft without any fault. Its handshake was committed after theirs. The cause is not known.
- With seed 2, a payload's stream arrived whole, but stayed `active` with an `abandoned` event and 3,780 bytes in doubt.

## Repeated at 3af397c

Seeds 5 and 31 passed, with 49,689 and 49,688 flows, and so did 51,200 simulator seeds. The upgrade from 90501a9 delivered all 222 streams once. Three real power losses of all gateways, on separate machines, lost nothing.
A gap of 41 minutes passed all eight cases. In one of 86 minutes, four ssh clients ended by their own keepalive, and the other four cases passed. 150 minutes was not run.

Seed 1000000711279 at 5028153 remains: without a counter, a handshake that was delayed made a boot seem later than it was, and a locked stream ended `failed` with its bytes kept.

# The fifth audit

It followed the data loops, the direct downlink, the credit rule, the event-driven edge and the early demotion.

## Coverage

`TestAuditOfPromises` passed on that code as it was (seed 21), but hardly reached it: its replies were at most 1 MB, and each request was one write. It now also has a
download of 1 to 12 MiB from every payload at most times, 400 connections with small writes, clients that change gateway while the old one runs, a crash that is followed within
8 s by another gateway's old disk, and traffic between customers. A long run fails unless some bytes took the direct path.

| Promise | What this checker sees |
|---|---|
| P1, P4, one true outcome, order of connections | Everything, from both sockets |
| P2 | The uplink, in the radio's record. Not the downlink |
| P3 | A refused flow never arrives, and none is left waiting. Not the events or the ICMP errors |
| P5 | Deadlines, cancellations, and delivery in the last pass. Not that the *next* pass was used, nor a datagram's event |
| Isolation | No flow reaches another customer, in either direction. Not revocation |
| Memory in a long gap; 15 passes that end together | Nothing |

The [other tests](../docs/internals/promise-tests.md) cover the rest, with the product's own checkers.

## Faults found

No run showed a wrong byte, a duplicate, a false outcome, a late frame, or saved bytes that vanished. Reading the new code found no fault; all came from runs.

| Symptom | Cause | Fix |
|---|---|---|
| `send` reported a refusal, but the payload had an open, empty connection (seeds 3 and 22) | The first attempt was committed with an unknown outcome, and the client took the refusal of its repeat as final | The client reports `outcome_unknown` |
| A payload's bytes arrived 8 s after their deadline, just after their `expired` event (seed 22) | After an outage of all gateways, the edge rebuilt the connection before the leader's first expiry | A rebuild expires them |
| A payload's bytes with a lifetime of 15 s were delivered after 22 s (seeds 24 and 34) | Inferred: the backhaul was cut between a restarted spacecraft's handshake and its first time, and the deadlines kept that uncertainty | The spacecraft [requests another time](limits.md#fixes) first |
| A refusal and an empty connection again, with `queue_full` (seed 42) | The repeat reached the leader before the first attempt was applied | The leader checks the key again when the refusal is committed |
| The same, after that fix | Inferred from the times: the first attempt waited in a paused gateway, and was admitted after its repeat had been refused | **None.** The client could report every refusal after an unknown outcome as unknown |
| A stream was accepted just after a later one (seed 42) | Inferred: its cancellation ended the later one's wait, and then came too late | **None** |
| One SYN was neither accepted nor refused (seed 42) | Not traced. By Linux's schedule, all its repeats but one met a gateway outage, and its neighbours connected at that one | None; probably a lost packet |

The calls of the direct downlink had no fuzzer, and now have. There is no duplicated logic of six lines among the 20 longest matches of the new code, and no unreachable function but test fixtures and other platforms' decoders.

A wrong guess: a spacecraft may now use preloaded bytes from any leader, so a restored ground might give their stream number to other bytes. It cannot, because numbers include the generation.

The TCP sender was read again beside [the earlier comparison](design-review.md), without the RFCs' text, and nothing new was found. Its timeout, of 0.2 to 2 s on ordinary paths, is
below RFC 6298's minimum of 1 s and its cap of at least 60 s. That costs one segment for each timeout.

## Review of changed checks

| Change | Verdict |
|---|---|
| The benchmark's checker: a client's RST, `delivered_bytes`, order in the drain. This checker: payloads' deadlines, small aborted streams, empty pending streams | Stricter |
| This checker excuses a payload's deadline between two restarts without a delivery | Narrower than before, when it excused all. It matches the documented limit |
| This checker repeats an open that was refused after an unknown outcome | As strict: that flow must now be delivered |
| Yields of handovers, short streams and slow uplinks; half-open connections; turns beside a lagging follower | Stricter |
| `TestLostACKDoesNotLetALaterConnectionOvertake` now expects the opposite | A weaker promise, and accepted: the old rule could deliver a refused connection. It is a documented limit |
| The tests of the read window, the latency limit and the bulk window went with that code | Replaced by those of `credit`. A stalled shard is now bounded by its account, not by one payload |
| A customer without credit has all its chunks stored, not the oldest | Follows the design; the counts are still exact |
| `TestGatewayChangesUnderLoad` keeps the WireGuard key | Same load and assertions. The new default is tested only without load |
| `TestConnectionSurvivesGatewayChanges` stops the old server's packets | Sound: that fixture has no fencing, which real gateways have |
| The jitter test lost its case of 0.1 % loss | Loosened. The case still passed, and was restored |
| The edge's allocation test is not built with the race detector; its test of an offline device uses a new socket | As strict: the assertions are the same, and `make test` runs both |

## Runs

Most lasted about 4 minutes, with 14,000 to 53,000 flows, at a load of 5 to 190 on 32 cores. A seed fixes the plan and the faults, but not the timing.

| Code | Passed | Failed |
|---|---|---|
| Before c25b79a | Seeds 23 and 25 to 33 (30 without counters) | 22, 24 |
| The same, with the race detector in every node. It reported no race | 3, after its fix | 3, 34 |
| c25b79a | 22, 24, 34, 41, 43 | 42 |
| With the leader's second check | 45 | 42, on the last three faults above |
| 730a0d1 | 51, 52, 53, with 52,328 to 53,331 flows | 42 was not repeated |
| b2b78cd, with the [corrected rule of order](bugs/old-53.md) | 2, 11, 22, 24, 34, 42, once each, with 52,008 to 52,413 flows | |

At 730a0d1, the upgrade from 90501a9 delivered all 222 streams once, with its download, push, outbox and pulls. So did three earlier builds, one of them after SIGKILL.
The rolling upgrade and downgrade passed with 9,580 flows, and twice before. Its two builds differ only in their version ranges.

Each of the three seeded replication tests passed 3,000 seeds, and 1,000 again at c25b79a. The new one damages a disk around an early demotion. 200 simulator seeds with large downloads passed.
Real power loss, separate machines and the 150-minute gap were not part of this audit.

## The gap of 150 minutes

At 5e3f4a6, before the data loops and the event-driven edge, four ssh sessions, scp and three curl transfers through stock WireGuard all survived a real-time gap of 150 minutes.
Each gateway, the next pass's station and the spacecraft were killed once in it. The last transfer ended 42 s after AOS.

# The sixth audit

It followed recorders, overload control, the blob store, rollouts, `run`, the registry, grants and updates. Earlier audits had tested streams, and each of those features had been tested alone.
This one drives all of them in one deployment, while every role fails. A model that wrote none of the code wrote its endpoints and its checker, which are not in this repository.

## Method

- **Deployment.** Three gateways, each pinned to one core; three stations, two of them with recorders; four spacecraft with eight agents; a mock S3 store and a webhook. Each node has a network namespace.
- **Plan.** Passes of 20 to 30 s with a handover. Six in ten are lossy, one-way, cut short or failed. Queues hold 48 MiB, and over half of the traffic goes to one spacecraft.
- **Load.** For 300 s, three customers use kernel TCP and UDP in both directions, through `connect --tun`, wireguard-go and SOCKS, and also the API and the commands. One customer floods the gateways twice for 45 s.
- **Faults.** About 160 in a run, one sequence for each role: SIGKILL, SIGTERM, pauses, partitions, empty disks and old disks. Two or all gateways also fail together. Only one spacecraft loses its disk, so the others may fail nothing.
- **Checker.** It reads only what sockets, API answers, files and the radio's record show. After each run it plants 23 errors in the record, one at a time, and must report each.

| Promise | Evidence |
|---|---|
| P1, the order of connections | Both sockets, with acknowledged bytes from `TCP_INFO` |
| P2 | The radio's record of the uplink |
| P3, also under overload | Refused traffic never arrives; refused SYNs have events; no writer is unanswered for 35 s beyond a fault; queues keep their limit |
| P4 | Each datagram's ID, and the IDs that ICMP errors quote |
| P5, one true outcome | Outcomes against received bytes; deadlines; cancellations; delivery in a pass that has 6 s without a fault |
| Jobs, `run`, checks and stages | Each command appends its start to a file outside the agent. That, and the files on board, are compared with each target's state |
| Recorders, outbox, bucket, pulls | The SHA-256 of every file; one `stored` event for each |
| Registry | A tag is read through any gateway after each write; every image is read back |
| Grants, revocation, isolation | Connections and requests that must be denied |
| Updates | The digest of the running executable; a truncated one must be rolled back |
| Events | A cursor and a webhook against the final listing |

It does not cover power loss, full or corrupt disks, clock steps, restores, changes of membership, sign-in, rescue mode, P2 for the downlink, or long gaps.

## Faults found

No run showed a wrong byte, a duplicate, a late frame, a lost file or a command that ran twice. Both faults were false outcomes of a job, and both need the agent to lose its `.passvpn` directory while its files stay.

| Symptom | Cause | Fix |
|---|---|---|
| A push ended `cancelled`, but was installed (seed 2) | The receipt was lost with the spacecraft's disk. The agent, without its record, asked for the body, and the gateways took that as proof that nothing was installed | Only an outcome from the agent ends the doubt. The target ends `failed`, with `is_in_doubt` |
| A push ended `rolled_back`, but the version that failed its check stayed | Found by following the first. The snapshot was lost during the check, so the repeat saved the new file as the previous one | A repeat in a state that is newer than its job ends `failed`, and says that the files may be in place |

The invariant is that a missing record on board proves nothing. It already held for `run` and `--then`. Each fault was reproduced with real processes, and vanished when the directory was kept.
An agent could instead compare the path's digest, but that cannot tell whether a check has passed. The price of the first fix is that a push with a lost receipt, which is then cancelled or expires, is in doubt even if the agent never had its body.
An older copy of the directory cannot be detected without a counter on another device, so a command can then run twice, which remains a limit.
The second fix was [later replaced](changed-tests.md#second-reading-of-the-last-limits), because such a copy still gave a false `rolled_back`.

## Reports that were the checker's own

| Report | Cause, and change |
|---|---|
| `connect` exited | It was started while all gateways were down, and said so. The harness starts it again |
| A refused `send` reached the payload | Only its rest was refused, and it had said that 16,512 bytes were saved. The harness repeats it with its key |
| 8 delivered bytes never arrived | They were half of the header that identifies a stream |
| Two empty connections | API streams whose first upload was refused, and which were then aborted. They ended with a RST |
| Seven commands missed a pass | The checker allowed 6 s, and a build with the race detector took up to 11 s. It now allows the rest of the pass, up to 30 s |
| A stream was accepted after later ones | Its `send` was killed, so it became `bulk` and was staged before the repeat. That is a documented limit of the order |

## Runs

All shared 32 cores with other work, at a load of 70 to 300. A full run accepted 32,000 to 52,000 connections, and had about 1,000,000 datagrams and 600 job targets.

| Seeds | Variation | Faults of the product |
|---|---|---|
| 1 | 150 s, without bucket and webhook | None |
| 2 | Without bucket and webhook | The first above |
| 3 | | None |
| 4 | Half the time between faults; with the first fix | None |
| 5 | Five gateways; with both fixes | None |
| 6 | 180 s, with the race detector in all but the spacecraft | None, and no race |
| 7, 8, 9 | | None |

Only the flooding customer was refused as `overloaded`. Outside gateway faults, its writers went up to 8.5 s without an ACK or a zero window, on cores that other programs were using too.

## Repeated after the last fixes

Another model tester, which wrote none of the code, ran the same checker unchanged, after [reviewing it](changed-tests.md).

| Commit | Run | Result |
|---|---|---|
| 698be557 | Seed 101: 37,900 connections, 1,060,000 datagrams, 678 job targets | One report, below. All 23 planted errors were found |
| 698be557 | The upgrade from 0.3, in five variants | All 171 checks and 93 commands passed |
| 04037813 | Seed 102, with half the time between faults: 29,700 connections, 755 job targets | The same report, once, with the same cause |
| b25c6076 | 13 scripts of bugs that testers had found in 0.3 | 12 hold. The other needs a counter in its fleet file, and held with one, a few commits earlier |
| 946367ec | Seed 103: 30,300 connections, 711,000 datagrams, 604 job targets | No report. All 23 planted errors were found |
| 946367ec | The upgrade, and `passvpn demo` | Passed. A first upgrade run, on the same cores as seed 103, was stopped after 270 s, unfinished and without a failed check |

**An installed file was gone.** The harness had copied an agent's `.passvpn` directory during a check, which then passed, and restored that copy 9 s later. The agent found a snapshot, and rolled the push back.
A script with real processes repeats it, and keeps the file if the copy is taken after the check. On board, this state is exactly that of a crash during the check, which must be rolled back without the ground.
Keeping the file instead would leave unchecked versions in place after every such crash. So it is now part of the limit on older copies. A power loss cannot cause it, because the snapshot's removal is synced before the receipt.
The script gives the same result at e5f521b1, so it is no regression. The checker has no exemption for it, and reports it whenever a copy meets a check.
