# Failover stalls

## Problem

The longest halt after a gateway fault was 1.01 s on the standard workload, but 2.4 to 3.1 s under denser faults or between distant sites,
and once 16.5 s. The target is 1.5 s.

The scenarios had too few faults and connections to hit the races. The *dense* workload here has 10 to 13 faults of 4 s, one every 18 s, 15 new
connections a second, and an upload and a download on each of 12 spacecraft (24 with 12 gateways). Its first three runs showed stalls of 1.7, 3.5
and 16.4 s. The values identified the timers: 0.61, 1.41 and 3.0 s are TCP's backoff, 1.01 s is a SYN's, and 15 s and more is WireGuard's.

## Causes

| Stall | Cause | Fix | After |
|---|---|---|---|
| 1.7 to 3.0 s | A leader that heard nothing kept sending heartbeats until CheckQuorum, 1 to 2 s | It marks them, and followers count them as silence | Election in 0.51 s |
| 1.4 to 3.2 s | The edge took a gateway for live if it heard it, so a one-way partition caused no takeover | Liveness is two-way | As a full partition |
| 1.41 s | Netstack, the TCP of `connect` and of the runner, ignores the ICMP errors that undo its backoff | The host repeats the quoted segment | 0.6 to 0.8 s |
| 1.6 to 2.2 s | Those errors were not sent while no byte was saved, as for a command | They are, once the peer has sent | 0.6 to 1.0 s |
| 1.01 s | A SYN went to the failed gateway | `connect` repeats it every 0.2 s | 0.2 to 0.8 s |
| 3.5 s | An adopter replaced a working session by a handshake with the old endpoint | It prefers the current endpoint | Not seen again |
| 16.4 s | A gateway left a partition, and released a session that the client had just made from a new port | It remembers released endpoints | [The symptom recurred](lost-sessions.md) |
| 15 s | A silent client left during a slow claim, and forgot the new owner's session | A new handshake unless the client is heard | 0.25 s in its test |
| 5.06 s | Probably a lost initiation; not reproduced | `connect` repeats it after 0.5 s | |
| 1.76 s to elect, at 160 ms round trip | Overlapping campaigns split the vote | Pre-votes are ordered by log and rank | 1.06 s at most |

The 3.5 and 16.4 s causes were inferred from histories and code. The 15 s one was a regression of `86554a1`, which removed the unconditional
handshake after a slow claim; its test fails without the fix. The old 16.5 s halt had the same symptom, but its logs are gone.

Reading the code found two more races. A claim that a partition had delayed took a device back, so claims now carry the time of their traffic.
A gateway that regained quorum heard one peer first and adopted the other's devices, so it now waits 1 s.

The first group of fixes was measured together. To separate the client's part, the old runner drove the new gateways, side by side on one schedule:
old and old 2.19 s, old client and new gateways 1.54 s, both new 1.05 s. A kernel's TCP obeys the ICMP errors, but keeps its 1 s for a SYN.

## Distant sites

A takeover was five calls in series, each a round trip and a commit: list devices, claim, list connections, attach, append. Now each shard's
leader adopts its own devices without a barrier, and the lookup of connections overlaps the claim. Dense workload, separate machines 40, 60 and 80 ms apart:

| Build | Longest halt of ACKs or acceptance | Of a download |
|---|---|---|
| Before | 3.21 s | 2.60 s |
| The causes above | 1.61 s | 1.84 s |
| No barriers; elections after 400 ms; pass-through had also arrived | 1.53 s | 1.66 s |
| Adoption by the leader, two runs | 1.22, 1.26 s | 1.63, 1.69 s |

A download needs the election (0.75 s), a link handshake, a committed read limit, and then the bytes again that its client had but the old leader
had not committed, up to 0.35 s of them. That last part came with pass-through, which raised the halt after a kill in one site from about 0.47 to 0.7 s.

The standard workload across the same sites still misses the target: 2.21, 1.87 and 2.19 s. Each time the worst was a short upload that began
within a second of the fault. A history showed why: a handshake of 0.8 s, a lost flight, an ACK for the one repeated segment, and then 2.1 s.
Netstack's first retransmission timeout is three times its handshake, up to 2 s. The host now limits that sample to 250 ms. A lower maximum was not built, because it would cause
false timeouts whenever commits are slow. Longest halt of ACKs in three dense runs, both clients side by side: 1.37, 1.27 and 2.09 s before; 1.19, 1.26 and 1.11 s after.
One standard run then had 1.55 s for ACKs, not traced, and 1.66 s for a download. Both still miss the target.

The same upload then got neither an ACK nor a zero window for 364 s, which the checker reported under P3. Its queue had filled, and its next ACK covered only 392 bytes. So the rebuilt
connection's window had probably shrunk below the next segment. Netstack never retransmits into such a window, as a test confirmed. The host now presents it as one segment,
so the gateway takes what fits and closes it. Only dialled connections have this correction.

## Trade-off: elections after 400 or 500 ms

400 ms (`2311930`) shortens a pause or partition by 0.1 s. It caused no election in three saturating `ingest` runs or in `gateway-faults` on
separate machines, but one on a saturated machine, and three in two standard runs across sites. There, traffic through the deposed gateway had
really halted, for a reason that was not found. A false election costs two link handshakes, so `55ff9e9` went back to 500 ms. The one run after it, on other machines, had none.

## Not built

A tunnel's first connection waits for the device's claim, so it waits for an election in the shard that records the device. Opening at epoch 0
would avoid that, but a partitioned gateway's late copy of the same SYN could then reset the connection.

## Two wrong results found on the way

- A stream's status showed a refusal before its event was committed (simulator seed 711103). Showing the refusal later broke the rule that a zero
  window always has one, so the whole status now waits.
- A stream to an open port failed as `connection_refused`, when 864 handshakes that a gap had held were restarted at once. Netstack answers a new
  SYN on a half-open connection with a RST. Why it still had that connection was not established. The first RST after a restart no longer counts.

## CPU time of `leader-kills`

Wrong guess: the kill. Gateway CPU seconds of the short form, on a 4-core machine, for two builds:

| As generated | Without the kill | The same bytes unpaced, with the kill | No traffic |
|---|---|---|---|
| 22.1, 19.3 | 20.1, 22.4 | 6.6, 5.6 | 5.7, 4.2 |

Its 12.5 MB are 5,000 writes of 2,500 bytes, too far apart to share a commit. Each costs about 3 ms on three gateways, mostly in system calls,
wakeups and fsyncs. Batching them would delay every ACK. The full form saves 130 times the bytes at three to four times the CPU a second.

## After data segments

Eight of the field's backhauls, saturated both ways, with a kill, a pause, a partition and another kill in 120 s; one run each. The target is 1.5 s plus two round trips of the station.

| Longest halt of a download, s | 44 ms | 260 ms | 636 ms |
|---|---|---|---|
| Target | 1.59 | 2.02 | 2.77 |
| With a link handshake for each new leader | 1.46 | 1.92 | 2.98 |
| With data segments, which need none | 1.00 | 1.31 | 1.62 |

Every station then met its target, and the longest halt was 1.83 s, at 610 ms. ACKs halted for at most 0.51 s, and connections for 0.9 s. The live command delay had a p99 of 0.22 s.

## A lost flight and a long timeout

**Problem.** A gateway loses the bytes that it has received but not committed. The client's round trip includes the commit, so on slow disks Linux waited 10 to 40 s
before it repeated them ([queries-4](bugs/0.4-queries-4.md)). The first guess was a missing zero window. A capture showed that the new owner had no byte to answer for.

| Option | Verdict |
|---|---|
| More ICMP errors | They undo only a backoff, and most waits were a first timeout or a loss probe |
| Duplicate ACKs | Linux ignores those without a SACK block |
| "Fragmentation needed" for one byte less | On paper: it retransmits at once, but lowers the path's MTU for 10 minutes |
| A zero window | On paper: it satisfies a checker, and the sender still waits |
| **A SACK block for bytes that the connection does not have** | Chosen. RFC 2018 makes the sender keep them. Linux repeats the earlier bytes at once, and the claimed ones half a round trip after the ACK number stops there |

The block is sent after 2 s, the longest timeout of `connect`'s own TCP. With `rto_min` at 120 s, a kernel's flight arrives in 3 s. A flight of one segment cannot be requested, because Linux ignores a block that starts at the ACK number.

## Near capacity

**Problem.** Four fleets on three gateways had ACK stalls of 12 to 21 s at each fault, and ten on six 43 to 200 s. The small model is three gateways of one core, 15 ms apart, with 20,000 streams of 3,645 devices
in 200 uneven customers, at 60 to 70 % of each core. Counters for each half second gave these phases of a kill:

| Phase | Before, s after the kill | After |
|---|---|---|
| Detection and elections | 0.3 | 0.3 |
| Claims | Until 2 | Until 1.5 |
| Lookups of connections | Until 2.5 | Until 2 |
| Rebuilds | Until 9, at 1,000 a second and then a trickle | Until 3, at 2,700 a second |
| The backlog of writes, which have a zero window | Until 10 | Until 3 to 7 |

The longest stalls at a kill and a partition were 9.4 and 7.8 s, and 9.7 and 7.9 s, before. Afterwards they were 3.4 and 5.1 s, and 7.4 and 6.4 s, where a garbage collection on the one core fell into the backlog.
The later builds also had cheaper writes, and the host was busy, so only the phases show these changes' own gain.

| Cause | Change |
|---|---|
| A rebuild waited for its customer's share of the admission window, which the failover itself had shrunk. The largest customer's clients had no answer until its turn | Rebuilds bypass admission. Devices take turns for 512 slots |
| An edge loop whose turn took 0.35 s counted as a paused gateway, and withheld all packets until every shard had answered. By the time spent polling those packets, the full-size run was in that state for about a tenth of the time. Its clients then started handshakes, which took 10 % of the CPU time after a fault | Only a pause of the main loop suspends, since only its silence causes a takeover. The next run still had 16 such pauses in 170 s, none of which a peer took for a failure. The limit now includes their allowance for saturation |
| The complete list of a failed gateway's devices raced with the other leaders' claims: 790 of one gateway's 1,900 claims, each with a lookup | That list follows a second later. At most 160 lookups a second overlap their claims |
| Listing all sessions for a returning gateway blocked the first edge loop and all handshakes | It runs off the loop, and copies only the selected sessions |

**Wrong guess.** Each device asks every shard of its customer, which looked like millions of calls. The full-size profile has 0.5 % for their callers, so they were not batched.

**What remains.** `connect` picks its next gateway by itself, while a shard's leader adopts the device. Unless the adopter's handshake arrives first, the device is claimed twice: a third to two thirds of them in the model.
Above all, the survivors need the CPU time for the failed gateway's load and for the backlog.

## A shard with one follower

**Problem.** With ten fleets on six gateways, elections took 1 to 4 s and most streams stalled for 1 to 7 s. But single shards needed 8 to 22 s for each commit, for as long as a gateway was down.
A shard then commits with its slower follower. [Throttling](follower-lag.md) counted only committed bytes, and that shard's bytes are uncommitted, so megabytes of them queued on one path.
The small model is four gateways, one of them behind paths of 16 Mbit/s, with 16 downloads and a kill of 25 s. Each figure is one run on a busy host.

| Build | Longest ACK stall, s | Violations of P3 |
|---|---|---|
| Before, with elections of 7 to 8 s | 11.8 | 0 |
| Queues served by bytes instead of in turn: a wrong guess | 21.8 | |
| A new leader's first commit passes the other shards' queues | 22.9 | 14 |
| The same, with an initial bulk limit of 256 KiB | 23.1 | 20 |
| **The same priority, and bulk proposals wait while over a send window is queued for the only follower** | 12.7 and 18.7 | 0 and 0 |
| The same, with an initial bulk limit of 256 KiB, in a run that the host's load made invalid | 20.4 | 1 |

So the priority alone only let new leaders fill the path sooner. With the throttle, later commits take 2 to 3 s, but the first ones take up to 10 s, and the longest stall is no shorter than before both changes. The effect at full size is not measured.
There, with 96 shards and no throttle, 13 shards on five paths took 9 to 20 s for a commit. Three of those paths had been slow before the fault, for an unknown reason.

**The causes at full size.** The initial limit of 3 MiB was the next guess, and was wrong. A log of each path's controller, of each slow commit's queue, and of the real connections under the emulation showed three others:

| Seen | Cause | Its model, before and after |
|---|---|---|
| 6.8 MB unacknowledged in a window of 1.5 MB | A small append that followed a bulk one went as bulk too, but without the window. Busy shards so kept it full, and no large append left | A commit in 12.1 s; 1.1 s |
| A rate of 5 to 14 MB/s, while the real connection was idle half the time | [One random loss](congestion-control.md#one-lost-packet-at-a-failover) while busy hosts had raised the round trip | 0.17 of the path; 0.96 |
| 50 to 200 small appends of one shard waiting for 6 to 11 s, although it had the first turn | Their bodies had left the cache. Each waited for the disk, lost its turn meanwhile, and waited for the window again. They are now merged | A commit in 4.0 s; 0.3 s |

With the first fix alone, commits at full size still took up to 7.5 s, in a run that was stopped. With the first two, one fault of five stalled ACKs for 37 s, on a real path of 9 MB/s. With all three, no commit took over 2 s in the four faults that were watched.
The priority and the throttle stay: each has a test that fails without it, but their own gain at full size was not measured.

Merging every waiting append, or sending committed ones only as bulk, failed the first model: the former overfills a small window, and the latter changed nothing. So only appends for which a commit waits are merged.
Small appends that alone exceed a path still starve its bulk class. They were 1 to 6 MB/s in these runs.

## One claim for each device

**Problem.** With 20,000 streams on three gateways of one core, a partition had 1,377 adoptions on one survivor, of which 1,200 were fenced within 2 s because the client had chosen the other. Each had cost a commit, a lookup in every shard of its customer, and a handshake.
Adoption by the shard's leader also gave a returned gateway, which led few shards, almost none of the devices.

| Option | Verdict |
|---|---|
| `connect` waits for the adopter | On paper: a client behind NAT would lose that time at every failover |
| The adopter claims only after the client's answer | On paper: the two handshakes still cross, and an offline device needs its claim too |
| **Both compute the same successor,** from a hash of the device's address and the gateways' names | Chosen. It also divides the devices evenly |

A kill of 15,000 streams' gateway then had 448 claims for 448 devices on one survivor, none fenced before the rebuilds had ended, and a longest ACK stall of 1.7 s. Other programs disturbed most other runs of either build, so only the counts compare.
The price is that the successor is usually not the shard's leader. A stock client's takeover takes two more round trips between the gateways, which was not measured across sites.
The complete list still divides by the device's ID, as release 0.4 does, so that gateways of both releases together miss no device.

With ten fleets on six gateways, the survivors of a kill then claimed each device once, and had rebuilt most connections within 2 s. With [the limiter's share](bugs/0.4-scale-5.md) and replication's fixes too, one drained run had ACK stalls of at most 3.1 to 5.2 s at its five faults,
and 30,872 refusals for overload instead of 104,505. Their gains were not measured apart.

**What remains.** A takeover keeps the edge loops full for 0.5 to 1.4 s with handshakes, retransmissions and lookups, of which none dominates. The longer cases coincide with a garbage collection, which comes every 15 s.
A device whose claim is in a slow shard has no ACK on any stream until that commits.
