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
