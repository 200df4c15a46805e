# Placement

**Problem.** Replication moves a group toward its placement, but nothing changed a placement: an added gateway stayed empty, and a
dead one left its shards on two replicas for ever.

**Options.** These were compared on paper; only the last was built.

| Option | Assessment |
|---|---|
| Compute the rotation again for the new gateway list | Simple, but it changes most shards, some in all three replicas at once |
| Rendezvous hashing | Few moves, but 24 shards are too few for even counts, and it ignores load |
| The command line drives each move | It stops when the operator's terminal does, and cannot repair at night |
| The control leader takes one greedy step each second | No state besides the registry, so a new leader just continues |

The planner is a pure function of the registry, the plan, liveness, and the membership that each group's leader reports. Drain and
removal only set a flag. A step commits against the registry version that it read.

**Load** is planned contact volume for 24 hours, not measured traffic. A shard's measured rate follows its passes, so balancing on it
would move a shard exactly when it is busy. A move needs a difference of 1.5 times the shard's load; any factor above 1 lowers the sum
of squares, so the steps end.

**Measured**, growing 24 equal shards from 3 gateways:

| Gateways | Replicas copied | Minimum | Replicas each | Leaders each |
|---|---|---|---|---|
| 4 | 18 | 18 | 18 | 6 |
| 6 | 38 | 36, and 2 for the control group | 12 | 4 |
| 12 | 56 | 54, and 2 | 6 | 2 |

**What failed.**
- The first planner grew the control group from 3 to 4 while one member was down, which raises the quorum when there is no slack.
  A unit test found it. A group now changes size only with all of its replicas up.
- The edge took quorum to mean a majority of registered gateways. With a fourth one registered and not yet started, one crash stalled
  every tunnel although every group had a leader. The test under load found it. Edge and health check now share one rule, by replicas.
- Retiring a spacecraft gave each stream a `failed` event that its sender could not see: a customer's events were read only from the
  shards of its current payloads. The registry now keeps each customer's former shards.

**Left.** A copy is limited by count, not by bytes per second. Queue size is not part of the load.

**The test's load** is three echo connections that each saturate the link. It first required all three to progress at once, and timed
out: the oldest stream takes nearly everything, and the second needed 24 s for 1.3 MB before any change to the cluster. That could not
tell starvation from a stall. Now all three run during each operation, and afterwards each must progress while the older ones pause.

## Leaders follow passes

**Problem.** Shards with equal daily volume are unequal at any instant, because a gateway has only 5 to 20 passes. The busiest sets the yield.

`BenchmarkPassBalance` runs the planner on two hours of random passes. It counts a pass as 1 for each follower and 3 for the leader,
which is an estimate. The figure is the busiest gateway's load over the mean, averaged over time.

| Gateways | Spacecraft | Shards | Daily balance only | With pass balance | Leader changes during a pass, for each pass |
|---|---|---|---|---|---|
| 3 | 300 | 26 | 1.09 | 1.05 | 0.02 |
| 12 | 1,200 | 48 | 1.36 | 1.14 | 0.32 |
| 12 | 3,000 | 48 | 1.23 | 1.10 | 0.18 |
| 12 | 3,000 | 251 | 1.24 | 1.08 | 0.07 |
| 45 | 3,000 | 180 | 1.65 | 1.28 | 0.33 |
| 45 | 3,000 | 251 | 1.65 | 1.26 | 0.32 |
| 45 | 3,000 | 500 | 1.65 | 1.21 | 0.29 |

The guess that more shards would even the load was wrong: passes are independent, whichever shard they are in. More shards only make a
change between passes likelier. Changing a leader copies no data, so the planner does that every 20 s for the next 90 s. On three gateways
the gain is not worth a new link session, so it is off there. One pass of a real run whose leader was changed had yields of 0.981 up and
0.975 down. The effect on the downlink yield of an overloaded cluster has not been measured. The plan does not say which downlinks will be saturated.

Two things caused useless moves. With only minutes of plan left, the last few passes were all of the daily load, and leaders moved 20 times in two minutes;
daily load is now weighted by the share of the day that is planned. And each move for a pass drew a daily move in return; daily leader loads may now differ by 30 %.

### Followers are cheap, and machines differ

In a run of 26 gateways, each led 6 to 11 passes, but followed 2 to 33, because neighbouring shards have neighbouring gateways. Following made no visible
difference: 7 led and 2 followed took 1.8 cores, 11 and 30 took 1.5. Since pass-through a follower gets 4 % of a pass's bytes, but the planner still counted a third, and
so took the gateways with few followers for idle. A leader now counts 10. With 251 shards the benchmark then gives 1.09 for 12 gateways and 1.33 for 45
(1.31 and 1.86 without balance), and 0.07 and 0.15 leader changes during a pass.

In the same run one machine lost 2 to 3 cores to its host. The worst downlink yield was 0.72, and the plan cannot show that. Leaders now report
congestion with their members, and a gateway that stays congested counts as having 0.75 of the mean load more. Two clusters of six gateways at the same time,
with 40 saturated passes for 150 s, and one gateway limited to 650 Mbit/s; one run each:

| | Downlink yield: mean, worst | Gbit/s from second 100 to 130 |
|---|---|---|
| Before | 0.971, 0.90 | 1.81 |
| Both changes; three leaders left at second 82 | 0.977, 0.955 | 1.95 |

A daily move then put an idle shard's leader back on that gateway, so those moves now skip it. Its clients stay, and they are half of its traffic.

## More shards

**Problem.** A cluster created with 24 shards could never use more than 24 leaders.

| Option | Assessment |
|---|---|
| Always create 256 | Small clusters pay for idle groups, unless Raft learns to suspend them, which failover would have to undo. Not built |
| Move spacecraft between shards | Needs a transfer of custody between two logs, with streams open. Not built |
| Put new spacecraft on new shards (chosen) | A fleet grows by adding spacecraft, so nothing has to move |

The control leader adds shards, because a new group needs all of its replicas up. Device owners stay on the original shards.
On three gateways, 26 shards cost 49.3, 55.1 and 51.8 CPU s/GB, and 12 shards 48.1, 54.2 and 50.6, in three simultaneous pairs of a shortened standard workload.
A deployment's default was already 24.
