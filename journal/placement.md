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
