# Scaling on separate machines

**Problem.** One machine shares its disk and cores between gateways and load, so it shows neither what a gateway carries nor
what a power loss does. All figures here are single runs on virtual machines; [docs/scaling.md](../docs/scaling.md) describes them.

**The runner.** A runner that controls other machines needs an agent and credentials. Instead every machine reads one file and a
start time. Slices share nothing but the gateways, so each checks its own history and no clocks are compared, except for the times
of gateway faults. One wrong turn: a second run from the same file never became ready, because nodes of the first, with the same keys, were still up.

## Overload

Three gateways of 4 cores with every downlink saturated are just at their limit. At first the uplink paid for that: each link could
have 2 s of downlink in the Raft log, ahead of the small commits that release uplink bytes.

| Three gateways, same machines | Uplink yield: mean of each slice; worst | Save latency p99 | Violations |
|---|---|---|---|
| Payloads proposed as they arrive | 0.69 to 0.82; 0.19 | 13 s | `no_quorum` refusals, P5 |
| With the bulk window, and the two changes below | 0.97 to 0.98; 0.97 | 0.17 s | none |

With one gateway down the load is far above the limit:

| Two gateways | Machines | Written, MB/s | Peak RSS, MiB |
|---|---|---|---|
| Bulk window only | A | 48 | 826 |
| The memory limit follows the live heap | B | 94 | 958 |
| And long streams pause above 40 MiB of uncommitted bytes | A, B | 80, 105 | 449, 462 |
| And a bulk window of 8 MiB in place of 2 (not kept) | A | 80 | 634 |

In the first row each link buffered 29 MB, dropped the rest, and the spacecraft sent it again at the full rate. The live heap (497 MB)
passed the fixed limit, and the collector took over half of the CPU. Raising the limit ends that, but only pausing bounds the
memory. The guess that the window was the next limit was wrong: the machines were. A pause that holds at LOS lasts until the next
two-way pass, so that stream misses a receive-only pass in between.

## A large plan

250,000 contacts, 12 loaded gateways, 240 stations.

- Applying the entry held the loop for 250 ms. Control entries now execute off the loop, in order, on an immutable state; a snapshot
  replays the pending ones. This also covers registry changes, which reindex 20,000 engineers.
- That was not enough: the first gateway to apply the entry got every follower's request, encoded 251 updates at once, and lost the
  leadership of all four of its shards. It now encodes one at a time, and does not index the registry for each station. Other gateways
  fetch from one assigned replica, and replicas wait a second for their log. In the next two runs the plan caused no election.
- What remains is the text path: CSV 1.8 s (0.5 s of it in one regular expression, since avoided), JSON and conversions 1.6 s, and the diff 0.9 s on an
  idle core, and several times that on loaded machines. A binary request would remove about a third.
- Thirty slices then merged their drain contacts at once. Each merge rebuilt the whole plan (136 ms, more under load), and every loser of
  the race repeated it, so one merge took 31 s and its 6 s contacts never happened. A merge now shares unaffected timelines (35 ms). With
  18 writers one still took 10 s: the retries are not fair, and a queue at the leader would be the fix. The runner now repeats such a round,
  which has not been tried at that scale.

## Announcements

A station sent each gateway four updates a second. Gateways outside the spacecraft's shard need routes only to list them, so they now get
changes and one update a second: 18 messages a second in place of 48 with 12 gateways. Sending them nothing would need a route query
to every shard, and another source for a station's reachability; updates now take 0.7 % of a gateway's CPU, so that was not built.

**Later.** That 0.7 % left out system calls and wake-ups, and the time and plan messages that each station also exchanged with every
gateway. Idle CPU with 240 stations, in % of a core of a virtual machine; the median gateway of one run:

| Gateways | Before (24, 48, 180 shards) | After (251 shards) | A station, before and after |
|---|---|---|---|
| 3 | 19 | 14 | 0.4, 0.5 |
| 12 | 29 | 11 | 0.8, 0.5 |
| 45 | 27 | 9.5 | 1.6, 0.5 |

These were not measured apart, nor apart from the cheaper transport of the same day:

- A node follows three gateways that answer. It also asks one other in turn, since all three could be cut off from the control group.
- Routes go to those three and to the shard's replicas. Listings ask the gateways, by name and not by shard, because a gateway may lead nothing.
- A pass without a subscription is announced to all, so a station with an old placement still finds the leader.
- An idle bulk connection is probed once a second, not ten times, and the heartbeats of all groups share a tick.
- A flush of replication sorted and visited every group and peer. It now visits those with work.

The ten liveness messages a second between each pair of gateways remain: every gateway takes over a share of a failed one's devices.

## A refusal 40 bytes early

On a full queue, streams stopped at 16,344 bytes, although the first 16,384 may use the reserve. Credit was exact, but a scaled TCP
window is rounded down to 128 bytes. Credit now includes one more unit.

## The cost of a simulated pass

240 passes at 0.2 cores each did not fit on 32 cores. Cores for 20 passes with a saturated uplink, one 8 s sample each on one machine of 8 cores:

| Change, cumulative | Radios | Stations | Spacecraft |
|---|---|---|---|
| None | 0.95 | 1.25 | 1.64 |
| Deliveries and statuses on shared multiples of 10 ms; tracking only to the radio with lock; the transport's single goroutine (not measured apart) | 0.45 | 0.80 | 1.27 |
| `GOMAXPROCS=1` for each of these nodes | 0.37 | 0.64 | 1.24 |

The next three alternated on two machines of 4 cores, with four to six samples each:

| Change | Spacecraft |
|---|---|
| None | 1.11 to 1.30 |
| Deliveries every 20 ms (95fdeea, removed in de2d200) | 1.12 to 1.23 |
| A link's streams are saved at the same instants | 0.93 to 1.09 |
| And delivery progress on board waits for the next save | 0.80 to 0.93 |

The guess that the radio's wakeups were the rest was wrong. An execution trace showed 33 fsyncs a second: three customers' streams were each saved every
120 ms, out of phase. One processor was suspected of slowing the 1.2 Gbit/s link, so fleets under 100 spacecraft keep two.

Before the last two changes, 200 passes on an idle 32-core machine delivered 44.6, 48.6 and 48.6 MB/s, about what their radios carry. The alternating runs of the earlier code gave 29.3, 29.5 and 33.6.

## Ten fleets on separate machines

- **Most "saturated" load machines were not busy.** Their radios ran 0.1 s late with 3 of 8 cores idle, mostly while passes began. These virtual machines are slow to touch memory for
  the first time: 8 GB took over 15 s. On used machines, 16 of 20 slices were valid in place of 9.
- **A slow replica stalled its shard for 19 s.** With two fleets on six gateways of 4 cores, one follower was over 5 s behind when its leader was killed. The new leader had trimmed those
  entries, and could commit nothing until a snapshot was installed; 12 rows were refused. Parts of 1 MB were requested one at a time, each behind up to 8 MB of other groups' appends, which probably explains the duration. A snapshot that blocks its group now
  takes parts of 8 MB. That is tested in virtual time, but the overloaded run was not repeated. Slowing the leader for a lagging follower would bound the stall, but
  would also let one slow disk slow its shards; it was not built.
- **The earlier reports of lost bytes did not recur** once plan changes queued at the leader, and every drain finished.

## Ten fleets on one machine

In the first full run the uplinks fell from 48 to 21 MB/s within six minutes, and 311 refusals named `no_quorum`; it was stopped at 490 s, unchecked. The queues were nearly empty:
uploads advanced at 35 kB/s each. The gateways' threads had waited for a core 3.6 times as long as they had run, behind 240 stations, and a third of their time was garbage collection on 32 processors.

Stations and spacecraft now run at niceness 15, and gateways on 8 processors, when one machine has 100 stations. With that, and with the saturated downlinks moved from ten long passes to ten short ones,
the uplinks stayed full for the whole run. The changes were not measured apart. The downlinks paid for it, with a yield of 0.67.

**Why 0.67.** Three fleets on 8 cores, with four saturated downlinks that can deliver 24.3 MB/s; means of 10 s intervals of one run each:

| Data on | Other load | Downlink, MB/s |
|---|---|---|
| tmpfs | None | 21.8 to 25.1 |
| The one disk | None | 17.1 to 24.3 |
| The one disk | Two busy loops at niceness 10 | 10.8 to 13.4 |

So the machine has the cores, but a saturated spacecraft is the first to lose them to any other program, and it waits for the gateways' fsyncs. The earlier
run shared the disk, and probably the cores. `--spacecraft-data-dir` removes the second cause.

With it, ten fleets on 32 cores used 27 to 28 cores, and their ten saturated downlinks gave 47 to 61 of 61 MB/s; that run was stopped after 4 minutes. With only those spacecraft and their stations
at niceness 0, the next run was valid, with yields of 0.981 and 0.978. The launcher should make that exception itself.

## Why load machines stalled

Three of 20 slices had one late timer of the runner, 0.25 to 0.63 s, while their radios, with a limit of 0.1 s, had none. A real-time thread on each core
then saw one pause above 40 ms, of 52 ms, in 48 machines and 12 minutes. So the guess of steal time was wrong. Execution traces of the late timers all showed the mark phase of the runner's
own collector: it allocates 120 to 250 MB/s of packets, and at each AOS 30 replies start at once.

| Runner, two slices of ten passes, first 45 s or more | Latest timer | Slowest command after AOS |
|---|---|---|
| Unchanged, two runs | 0.18 s, under 0.06 s | 0.38 s in the second |
| Spacecraft data on tmpfs | 0.07 s | 0.43 s |
| A ballast of 6 GiB, spacecraft at normal priority | 0.57 s | 0.43 s |
| `--heap-mib 4096`, spacecraft at normal priority, 160 s | Under 0.03 s | 0.30 s |

The ballast made it worse. The pacer starts a collection late after an idle period, and then makes every goroutine assist: 2.2 s of assists in a mark phase of 0.58 s.
With the pacer off and collections forced, mark phases were as long, but had under 0.09 s of assists. Separately, a flush of the history held the lock that packet handlers take; it no longer does.

## Eleven fleets on 26 gateways

Ten fleets offer exactly 10 Gbit/s, and so deliver 9.7. The first run with eleven, at `d694cb2`, carried up to 10.9 Gbit/s with yields of 0.981 (0.88) and 0.976 (0.72). No load machine stalled. It found:

- **5,671 wrongful refusals in two slices, which were right.** The week's plan that was merged during the run named only 3,000 of the 3,300 spacecraft, so the rest had no contact
  volume left. The checker does not see that plan.
- **A command delay of up to 8.2 s.** A new rule for the [order of connections](connection-order.md) made commands wait for each other. It is now kept for each engineer and priority.
- **A shard stalled for 20 s.** Its leader's machine lost 2 to 3 cores to the host, and sent one follower about 5 MB/s. The leader [ignored](follower-lag.md) that follower, which lagged by 110 MB when the third
  replica was killed. The rate below which a follower is ignored has since fallen from 8 to 2.7 MiB/s.
- **That leader's other shards acknowledged no bulk bytes for 17 s.** The stalled shard's payloads filled the bulk window that they share. A payload now leaves the window once another, proposed
  0.2 s later, has been committed, and a window that has been still for 0.2 s admits one such probe. Releasing by age alone would widen the window on a slow disk, and a window for each shard would multiply it by up to 84.
- The planner [overrated followers](placement.md#followers-are-cheap-and-machines-differ), and did not see the slow machine.

A repeat of the curve on the same machines was invalid, because its clusters became ready 2 to 5 s after the start time; one radio with 10.7 passes also ran 0.11 s late. It gave 542 and 604 Mbit/s for each of 6 and 12
gateways. The run with 3 was stopped in its drain.

## Commands behind barriers

A later fix made every description of a stream wait for a commit, because a deposed leader could omit one. On board, the edge describes new streams one at a time, so each command
waited for the commits of all earlier streams. The slowest of five commands, in each of ten saturated passes; two runs each:

| Build | Seconds after AOS |
|---|---|
| Before that fix | 0.27 to 0.50; 0.20 to 0.33 |
| With it, alternating with the above | 0.47 to 1.24; 0.43 to 0.80 |
| No barrier on board, where no leader is deposed | 0.21 to 0.49; 0.19 to 0.49 on tmpfs |

The link's handshake takes 0.10 to 0.20 s of that. The rest is 0.05 s on an idle load machine, but up to 0.5 s for the last of ten passes that start within 20 s, when the other spacecraft are saving their replies.

## Eleven fleets on 30 gateways

| Attempt | Commit | Result |
|---|---|---|
| 1 | `6f908b7` | One runner's timer was 0.269 s late at second 54.8, on a machine with 2.1 cores of steal time. Stopped at second 120 |
| 2 | `6f908b7` | `--heap-mib 8192`, but 37 s were too few to touch that memory, so every slice began 9 to 13 s late. No timer was late |
| 3 | `526a3e3` | The 22 machines with the least steal time carried the load. One runner's timer was 0.256 s late at second 55.7. The other 21 slices were valid |

**Both late timers came at second 55.** The workload has no event then: the last AOS is at 40, the first fault at 80, and the plan at 140. But by the allocation rates of the earlier traces, a forced collection
was due: with 4 GiB they came at seconds 34 to 41 and 48 to 65, and 8 GiB are first full at about 55. That is also when the spacecraft save replies fastest, and the mark phase took up to 0.58 s there. A timer waits while its
processor marks, unless another is idle. These runs had no trace, so that is an inference. Late timers fell from 3 of 20 slices to 2 of 88, of which 22 ran for only 120 s. Not tried: reusing the buffer that `hostLink.WritePackets` allocates for each
packet, which is three quarters of the runner's garbage.

**Attempt 2 stalled acknowledgements for 3.8 to 4.0 s** in three slices, 20 s after a kill. Two gateways were congested, and lost leaders for it; the cause was not traced. Attempt 3 had 1.54 s.

**An uplink of 400 Mbit/s collapsed, for an unknown reason.** In the drain of attempt 2, one spacecraft with 26 uploads got 1 to 2 MB/s for two minutes, from the machine of attempt 1. Its radio carried about 100 MB in each 6 s contact,
so about nine tenths were repeated or discarded. That gateway reached 1,035 MiB. The guess of a slow backhaul alone was wrong: 12 Mbit/s under an uplink of 20 gave a yield of 0.58.

## Ten fleets on the field network

Sixteen gateways of 8 cores, with 100,000 streams that each write 100 bytes a second. **Neither run held.**

With every downlink saturated and 30 slices, which multiplies the engineers, downloads fell to almost nothing within a minute, and the run was stopped. Gateways had 1.1 to 2.4 GB.
A third of their CPU time went to the collector, and a quarter to Go's timer heap: each gateway kept a timer for every WireGuard session of the cluster. Each gateway that seemed to return
was also sent every session by all the others. Handshakes took 14 %, so clients were probably changing gateway in crowds.

4c715d1 fixed the timers and the listing, and gave the collector half of the live heap instead of a quarter. The second run had 10 slices, and a quarter of the downlinks saturated.
RSS stayed at 847 to 1,168 MiB, but [every slice broke P3](../docs/scaling.md#measured). A gateway took 3.5 cores, with a flat profile: the collector 29 %, the event loop 19 %, resuming suspended streams 18 %.
Some connections stalled for over 300 s; [a cause was found later](edge-overload.md). Three P1 violations were such streams at the end of the drain; one had resumed 4 s before it.

## Making ten fleets hold

The load was `field --scale 10 --downlink-share 1 --small-write-streams 10000 --zipf-customers --live-commands`, cut to 150 s, with the first gateway dead from 80 to 110 s.
Slices multiply the engineers, to 49,000. These runs were stopped before the drain, so they check P3 but not P1 or P5. Each row is one run, and has all earlier changes.
The emulation and the virtual network took about 3 of each gateway's 8 cores.

| Gateways | Change | Downlink yield of the slices | P3 violations | Longest stall, s |
|---|---|---|---|---|
| 16 | [Loops](data-loops.md), [direct downlink](direct-downlink.md), credit, [the edge's fixes](edge-overload.md) (9115679) | 0.28 to 0.57 | 9,531 | 70 |
| 16 | 12 ms of jitter is no queue; late clients' downloads pause (9000beb) | 0.52 to 0.83 | 818 | 44 |
| 16 | 35 ms is no queue before an overflow; batched trunks | 0.62 to 0.84 | 327 | 29 |
| 16 | [The lag limit is divided](follower-lag.md#sixteen-gateways) | 0.72 to 0.94 | 24 | 26 |
| 16 | Uploads have their own class | 0.55 to 0.96 | 412 | 37 |
| 16 | Followers keep their logs. Four hosts lost 1 to 2 cores to other guests | 0.49 to 0.83 | 978 | 36 |
| 24 | The same code, on about 5 usable cores each (15bc16a) | 0.80 to 0.98 | 0 | 2.0 |

- **The first guess was lack of CPU, and it was wrong at first.** The gateways had two idle cores. `status` showed 105 of 240 paths between them saturated at 11 to 120 Mbit/s:
  scheduling delay on busy hosts looked like a queue, so each random loss counted as congestion.
- **Storing sustained the overload.** A late client's download was stored, which triples its traffic and makes more clients late.
- **Every long stall after that was a follower that its leader had stopped waiting for.**
- A trunk had an unbounded queue, so a slow pair of machines (400 Mbit/s) delayed packets without limit. It now drops them after 100 ms.
- Batching the trunks gained little: 0.1 cores less in the virtual network, 0.2 more in the relay, and 0.3 more idle.
- Two fleets on three or four gateways reproduced the handshake storm and the follower lag, at a fifth of the cost.

### Full runs

| Gateways | Load | Uplink, downlink yield | Result |
|---|---|---|---|
| 16 | 150 s (f028b08) | 0.982, 0.910 | No P3 violation. Longest stall 10.2 s; RSS up to 1,129 MiB |
| 24 | 560 s and the drain (6a4d62f). One gateway's machine was lost for good at 126 s, so each later gateway fault cost some shards their quorum | 0.981, 0.956 | With that loss in the history: 11 P3 and 1 P5, all in [one stall of 12.6 s](follower-lag.md#sixteen-gateways). No byte lost |
| 16 | 560 s and the drain (c25b79a), another seed | 0.891, 0.744 | 1,107 P3, 2 P5 and 27,500 wrongful refusals; RSS up to 1,747 MiB. No byte lost |
| 16 | 150 s, with each stream writing one byte 20 times a second (c25b79a). Most slices started seconds late | 0.961, 0.225 | 12,121 P3 and 10 wrongful refusals; RSS up to 1,573 MiB |
| 24 | 560 s and the drain (730a0d1) | 0.983, 0.962 | 4 P3: uploads of the first minute's burst had no ACK for 10 to 12 s, before any fault. Not traced |
| 3 | Two fleets, 450 s (394fd5f) | 0.982, 0.87 | 121 P3, and no wrongful refusal. There was no such run without the fix below |

- **The short run hid a fault.** The refusals were `queue_full`, and came once the writers' streams had passed 16 KiB. A merge above that size waited for network credit behind stored downloads,
  and such merges used up the budget of all. That the index then filled is inferred; a test shows the merges stopping. 394fd5f keeps these merges small while credit is short.
- That run was also overloaded from its first minute, at 730 MB/s where the short one carried 1,080. Whether the seed or the hosts caused that was not examined.
- **One-byte writes cost by the packet**, 2 million a second. The edge joins them before it calls a leader, but nothing makes their senders send fewer. The profile is flat, with 34 % in the tunnel, TCP and edge. No second design was built.

### Earlier unexplained results

| Result | Now |
|---|---|
| A failover of 4 s at eleven fleets | At most 2.0 s on 24 gateways. Where it is longer, a follower lags or the gateways lack CPU |
| ACK stalls of 11 s under overload | Causes found: [the handshake queue](edge-overload.md), the transport's share for Raft, and [ignored followers](follower-lag.md#sixteen-gateways). They still occur without enough CPU |
| 8 P5 violations for datagrams on separate machines | None in the two full runs on 24 gateways. The cause was not found |
| A drain uplink at 1 to 2 MB/s | [Not reproduced](fast-downlink.md) with a starved gateway, station or spacecraft |
| 19 undelivered streams without CPU | `TestInterfacesKeepPromises` ran seven times on two cores beside 8 to 24 busy loops. Five passed. In two, commands failed for lack of a leader, and one of those had not ended when its log was read. Neither reported an undelivered stream |

## Ten fleets after write ticks

**Question.** One fleet takes under two cores on one machine. What binds a gateway of 8 cores that carries two fleets, with their 2 Gbit/s each way and 49,000 devices?
One machine of 32 cores cannot offer that load, because the runner takes 7.8 cores for each fleet. The first run is 120 s of ten fleets on six gateways, one of them killed for 30 s.

Each row is one run on virtual machines of 8 cores, stopped before its drain had ended, so no promise was checked. The network's emulation and the machines' own tunnels took about 2.2 cores beside each gateway.
A fleet offers about 108 MB/s of downlink. The uplinks stayed full in every run.

| Fleets, gateways | Change | Downlink from second 50, MB/s | A gateway's cores | Delay of its WireGuard input, s |
|---|---|---|---|---|
| 10, 6 | None (53a3d6f1) | 135; 37 with one dead | 3.8 | Not read |
| 5, 3 | None | 78 to 112 | 3.9 | Not read |
| 5, 3 | Download budgets 10 to 20 times as large | 92 to 102 | 4.1 | 43 |
| 4, 4 | None (f914d761) | 295 to 335 | 3.4 | 0 |
| 4, 4 | The larger budgets | 207 to 259 | 3.8 | 32 on one, 0 on another |
| 5, 3 | Four edge loops (938c62f9) | 131 to 238 | 4.4 | Under 0.7 |
| 4, 4 | The same | 267 to 349 | 3.7 | Under 0.2 |

**The first guess, the fixed budgets for downloads, was wrong.** Larger ones only let bytes wait 10 s for a client's ACK instead of 0.5 s.
The readers of the WireGuard sockets were behind: all input passes through the edge's one loop, which is busy all of the time at 0.55 cores of CPU when threads wait for cores.
Lost ACKs then make direct downloads time out, their leaders store them, and the pause for late clients stops the rest.

With one edge loop for each socket, no single loop binds. An execution trace of four fleets on four gateways has 6.4 of 8 processors running and 14 goroutines runnable, for 3.7 cores of CPU time.
So threads lose their cores to the emulation while they hold a loop, and commits take 0.6 to 1 s, with refusals. On these machines one gateway does not carry one fleet, and ten fleets need more than ten.

**Next question.** Does the new write path keep its promises at this scale, through all five gateway faults and the drain? Release 0.2 broke P3 and P5 on 16 gateways, so the full run uses 16.

The full run was a8a6c22f with seed 9314, 26 slices and `--heap-mib 4096`. **It lost no byte, but broke P3 on every slice.**

| Figure | Result |
|---|---|
| Yield up; down, on the 12 slices that began on time | 0.982 (worst pass 0.963); 0.922 (0.57) |
| Gateways | 46 cores in all, at most 4.5 GiB each |
| Violations on all 26 | 1,681 of P3, 13 of P5, and 183 wrongful refusals |

Fourteen slices were invalid too, because 80 s were too few to start them. About 145 of the refusals were `overloaded`, and were judged without the gateways' `cpu_load` records, so they may be right.
The spacecraft needed up to 15 GB of tmpfs on each load machine, which was raised to 22 GB during the run.

- **A second fault stalled the shards in which gateway-1 was behind.** It had been killed from 80 to 110 s, and leaders later logged lags of 124 and 149 MB for it. Nine tenths of the P3 violations are at the partition and the kill below.
- The partition of gateway-3, from 230 to 250 s, left group 17 without a leader until second 250, although gateways 1 and 4 ran. So did its wipe, from 440 to 486 s, with `no_quorum` refusals from 472 s and the late expiries of P5.
- The kill of gateway-2, from 325 to 345 s, left group 210 without a leader until second 350. Its replicas were gateways 1, 2 and 16.
- gateway-1 logged `installing a snapshot` for group 17 at seconds 155 and 493, and for group 210 only at 497. Neither group logged a change of membership in the whole run.
- **The likely cause, from the code alone:** this is the [ignored follower](follower-lag.md) again. Its lag has no bound, and here it never caught up. A new leader serves only after its first commit, which needs that follower's snapshot.
  A first guess, that a returning replica withholds its vote, does not fit: `minLog` is fixed when its recovery ends. Nothing moved these two shards off the slow gateway, although the planner listed it as congested.
- Such a shard refuses only after 30 s, so it gave its writers neither an ACK nor a zero window for 20 to 47 s.
- Before any fault, some uploads on a few spacecraft had no ACK for 10 to 34 s, between seconds 30 and 80. That is untraced.

[Where the time goes](time-budget.md) has the later runs, in which these stalls are traced and fixed.
