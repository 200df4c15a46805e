# Bounding a follower's lag

## Problem

A leader commits with its faster follower, and nothing limited the lag of the other. When the leader or the faster follower failed, the shard could commit
only after the slower one had caught up. That took 9 s [with a slow disk](downlink-pass-through.md#refusals-behind-a-lagging-follower), and 19 s
[on overloaded gateways](scaling.md#ten-fleets-on-separate-machines), against a target of 1.5 s.

## Design

Large payloads already wait outside the log, so the throttle is one more condition there. [docs/internals/storage.md](../docs/internals/storage.md#follower-lag) has the rules.
These simpler rules were rejected on paper:

- **A limit in seconds.** The stall is the time to catch up, not the age of the oldest missing entry. In 0.3 s at 300 MB/s, a disk of 45 MB/s falls 2 s behind.
- **A limit for each group.** All groups share the follower's disk, so the stall would grow with their number. It still grows with the number of gateways that lead its groups.
- **Ignoring a follower that is far behind.** Under saturating load, one that is as fast as the others would never catch up after a restart. Its initial lag is excused
  instead, and the excused amount shrinks by a third of what it writes.
- **Ignoring a follower that has been the slowest for some seconds.** Of two healthy followers one always is.

## A slow disk

Three gateways had a virtual machine of 4 cores each, and the third one's disk was limited to 45 MiB/s. The load was `ingest` with six passes. The first gateway was killed at 12 s of 26.
The builds ran alternately, and no run broke a promise.

| When a follower is ignored | Build | Longest stall, s | Uplink yield | Saved before the kill, MB/s |
|---|---|---|---|---|
| Always: no throttle | Before `27b0ddc` | 10.7, 13.5, 12.8, 12.5 | 0.76, 0.66, 0.67, 0.74 | 69, 91, 96, 71 |
| If it throttles for over two thirds of the time | `27b0ddc` | 9.0, 6.0, 1.5 | 0.92, 0.92, 0.975 | 53, 52, 40 |
| Below 8 MiB/s for this leader | `d694cb2` | 4.8 | 0.92 | 51 |
| Below 2.7 MiB/s (chosen) | `a4ff579` | 0.79, 0.69, 0.89 | 0.973, 0.973, 0.973 | 33, 38, 35 |

The last two rows also had extra logging and the [pauses of late downloads](downlink-overload.md), which this load does not use. Every long stall of the middle rows followed an exemption:

- **The share of time was a wrong guess.** It was meant to ignore a follower with under a third of the others' speed. But each leader refills its limit at
  the full rate, and gets only its share of the follower, so the share of time grows with the number of leaders.
- **8 MiB/s seemed far below 45.** But the follower's disk also serves the other leader, and the shards that it leads itself.

The price is half of the bulk throughput for as long as such a disk is in the cluster. It was accepted, because a fleet's uplinks take only 6 MB/s, and a stall loses pass time for good.
A downlink that must be stored is slowed too. There is no switch.

## A defective disk

The same without the kill, with a limit of 5 MiB/s. These runs were stopped before the drain, so their promises are unchecked.

| | First 10 s, MB/s | Next 15 s, MB/s |
|---|---|---|
| No throttle | 70, 77, 76 | 61, 77, 103 |
| Chosen | 35, 42, 36 | 78, 81, 100 |

Throughput was back after 7 to 10 s. That cost can recur after each exemption of 30 s, unless the follower is pulling a snapshot by then; no run was that long.

## Without faults

In its first 6 s on an idle machine of 32 cores, `ingest` saved 521, 506 and 462 MB/s before the throttle, and 512, 494 and 477 at `b1f2367`; these runs were stopped before the drain.
There the gateways share a disk. On separate machines the figures were 110 and 86 before, and 48, 110 and 93 at `27b0ddc`; the run of 48 had over twice the steal time of the others.

## Starved uploads

The field workload with every downlink saturated, on six machines, broke P3 four times without a fault: no ACK for 10.2 s. Over a long path, most writes reach the leader in pieces below 16 KiB.
Those are not throttled, and they alone seem to have kept a follower over the limit, so a stream with one larger piece waited for as long as that lasted. Streams of small pieces were saved in 0.4 s meanwhile.
An upload now gets a turn every 3 s, whatever the throttle and the window say.

## Sixteen gateways

In the tenfold fleet, one shard saved nothing for all 30 s that a gateway was dead, because its other follower was 40 s behind; another follower lagged by 425 MB.
Both had been ignored as too slow. A follower there has 15 leaders, so 2.7 MiB/s for each is no sign of a defect.
The limit and the required rate are now divided between the leaders. In successive runs of 150 s, P3 violations fell from 327 to 24 and exemptions from 21 to 7, with a largest lag of 11 MB.
The second run also had the split-downlink fix and the cache of small writes, so this change was not timed alone.

Three more causes of shard-wide stalls of 12 to 36 s showed in the next runs, all on paths that a busy host had reduced to about 20 Mbit/s:

- An upload's appends waited behind read replies in the bulk class. They now have the uplink class.
- A follower trimmed its log after 5 to 10 s. Elected leader, it had only a snapshot for the other follower, which took 13 s. Followers now trim no further than their leader.
- A shard with one follower left waited behind 8 MiB of other shards' appends, which no commit needed. The window now follows the path's rate, and such shards go first.

The uplink class then caused a stall of its own. In a full run, a shard with one follower committed twice in 12.6 s, and resumed at the instant at which a flood of uploads to that follower's gateway could be throttled again.
By that timing, strict priority had left replication nothing. The bulk class now keeps a third of a contended path.

## Entries without payloads

**Problem.** [Ten fleets on 16 gateways](scaling.md#ten-fleets-after-write-ticks) still had stalls of 20 to 46 s at a second fault. The guess was the ignored follower. That was half of it.
The returned gateway logged no installed snapshot for one of the two shards from second 110 to 497, and a follower that pulls a snapshot was neither throttling nor ignored.
A snapshot was installed only after its last payload, one batch in each round trip. After 20,000 entries the leader started another, whose stored downloads were mostly new. On a path slower than the writes, that never ends.
Either way the first commit needed all bytes that the follower lacked, and no throttle can bound those after an outage.

**Invariant.** The time until a follower can acknowledge does not depend on the payload bytes that it lacks.

| Option | Verdict |
|---|---|
| Throttle for a follower that pulls a snapshot too | On paper: a fault soon after a return still stalls, and one defective gateway stops every bulk write |
| Move the shard to another gateway | On paper: the new replica needs the same bytes, and three gateways have nowhere to move |
| Omit payloads, and delete the throttle | On paper: under saturation both followers fall behind in turn, so most bytes would keep two copies |
| **Omit committed payloads after 1 s, and backfill them. Keep the throttle for a follower within that second** | Chosen |

It deleted the staged payloads of snapshots, their larger parts for a blocked group, the excused lag, the rate deficit, and the announcement of elected leaders. The exemption remains, but no longer lets the log fall behind.
The price is that Raft's match no longer means that a replica has the bytes. So removal, demotion, the promotion of a new replica, the return of leadership and the only-copy marker also require a complete replica.

| First commit after the second fault | Before | After |
|---|---|---|
| Virtual time: a path of half the write rate, outages of 3 and 15 s, and either other node killed | 26.8, 23.9, 17.7, 35.2 s | 1.43, 0.18, 0.82, 1.27 s |
| Processes: 16 Mbit/s to one of three gateways, which was killed from 4 to 24 s under 6 MB/s of uploads. Another was partitioned from 40 to 68 s. Longest gap between the ACKs of six streams that write each second; one run each | 29.0 to 29.2 s | 1.7 to 2.4 s |

The five randomized fault tests of the replication package passed 600 seeds each.

**An answer in any case.** A known or elected leader postponed each refusal for 30 s, and a TCP writer never got one. The limit is now 8 s from the last saved byte, and the connection then has a zero window.
It gets no `refused` event, because its unacknowledged bytes may still be saved, and `outcome_unknown` says so.

## Uploads without an ACK before any fault

In the same run, some shards' uploads had no ACK for 10 to 34 s, while a stream of small writes on one of those shards had one every second or two. So the log was committing.
The ACKs before each gap came in pairs of about 2.7 kB. A client has at most two partial appends in flight. The turn of each second saved *copies* of them, but their calls were answered only once they got credit.
So after two turns the leader had no bytes left to save, and the client sent none. A payload that a turn completes is now proposed itself. A test with a throttled shard and pieces of 2 KiB stopped for good before, and progresses every second now.

## A test of backfill

A model tester that wrote none of it tried to break backfill. `TestIncompleteReplicasLeaveTwoCopiesOfEachPayload` withholds backfill during moves, demotions, power losses and wipes,
and counts each retained payload's copies every 20 ms of virtual time. With `hasAllCommits` reduced to Raft's match, 4 of 40 seeds fail.
The simulator's new seeds from 7500000000 passed 80 of 80 with that mutation, because they notice only a loss.

No sequence with one lost disk at a time lost a byte. Three other faults were found:

| Fault | Cause and fix |
|---|---|
| `status` stopped showing `rebuilding` while a payload had one copy, in 3 of 300 seeds | The incomplete replica was the leader, and only followers had that state. `IsRebuilding` now covers both |
| Reads filled the disk of a full replica, which then stalled | Each read stored the missing payload, without backfill's check of the space. It is now passed on without a copy |
| After two lost disks, a shard that was moving stayed `rebuilding` for ever | A payload is lost only if every member says so, and a wiped member that is no longer placed has no replica to answer. Its host now does, if the asker knows the current placement |

Giving up on a silent member by time, or when it is drained, was rejected on paper: it may return with the only copy, which P1 covers. Starting it on an empty disk is the operator's explicit consent.

Real processes ran stored downloads and uploads with 16 Mbit/s to one gateway, once for each of five schedules. During its backfill, a holder was wiped, killed, corrupted or rolled back, or all gateways lost power.
In the fifth, release 0.3 lost power while that gateway lagged, this build took over, and a holder was wiped. Every saved byte arrived. The machine was saturated, so no run's timing was valid.
While that gateway was the only follower of 30 Mbit/s of downloads, ACKs paused for up to 7.6 s, and for 28.8 s in the fifth run, which also broke P3.

Four scenarios had failed P5 under load. They passed twice on the builds before and after backfill, side by side, at load averages of 124 to 287. With all eight runs on two busy cores, both builds failed P5 and P3.
So the cause is starvation. One result differed: the new build refused 116 rows with `no_quorum` although a quorum existed, and the old one 1, because a known leader now gets 8 s instead of 30. None of them was delivered.

## A slow only follower

**Problem.** Ten fleets ran on ten gateways, one of which had lost 3 of its 8 cores to steal time. When another was killed, the writers of 28 spacecraft had no ACK for up to 30 s.
The guess was a move in progress, but no member changed. Every group had a leader within 6 s, and the slowest elections were those whose only follower was the slow gateway. Some zero windows ended and began again, so the logs were committing, over 10 s late.

**Cause.** Only committed payloads can be omitted, and an only follower has no lag by definition. So nothing but the budget for uncommitted payloads bounded the queue ahead of a small write.
That budget belongs to the node. Its healthy shards keep it large, a slow shard's bytes return to it after 2 s, and a leadership whose *shortest* commit is slow extends it further.

**Invariant.** The payloads in a shard's log that are not committed take about a second at that shard's own rate.

| Option | Verdict |
|---|---|
| Propose nothing while the oldest entry is over 1 s old | On paper: each burst still has the node's whole budget |
| Limit a shard to the bytes that it committed in the last second | On paper: a fast shard that loses its fast follower first adds half a second of its old rate |
| Scale the bytes in flight at each commit | On paper: it compounds with every entry of one batch |
| **Scale the bytes that were in flight at the entry's proposal, by 1 s over its commit time, and at most by 2** | Chosen |

Three gateways stored three downlinks of 50 Mbit/s, with 16 Mbit/s to the first one, and the second was killed for 30 s. The machine was loaded, so no run's timing was valid. The new build also had the change of reasons below, and a fix of omitted probes in two of its runs.

| Path is slow | Longest stall before, s | After, s | Violations before | After |
|---|---|---|---|---|
| From 5 s before the kill | 29.5 | 12.0, 11.8 | 9 | 0, 0 |
| From the start | 30.8 | 13.1 | 10 | 0 |

Later ACKs were up to 2.5 s apart in the one run that was read. What remains is the start: 5 s until the new leader's first commit, and 5 s more until the first ACK.
The guess for the first is the follower's last second of payloads, and for the second the initial limit of 3 MiB, each on a third of the path. The downlink yield was 0.50 and 0.44 against 0.51, and 0.36 against 0.41.

**Reasons.** The limit of 8 s had refused new connections with `no_quorum` while a quorum existed. They wait 30 s for a known leader again, and 10 s for an election among live gateways.
`overloaded` was rejected as their reason: it promises that the customer exceeded its share, which a slow shard does not show. A writer keeps its zero window after 8 s, and gets a `refused` event with the new reason `slow_commit`.
