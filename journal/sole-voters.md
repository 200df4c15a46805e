# A witness for each sole voter

## The problem

A replica with other voters learns from them whether its disk is current. A sole voter cannot. Release 0.4 asked the stations, but only while the *control group* was *placed* on one gateway.
Model testers showed three failures of that rule: [growth](bugs/0.4-replicas-7.md), and a drain with [a missed](bugs/0.4-replicas-8.md) and [a false rollback](bugs/0.4-replicas-11.md).

## Options

Only the last was built.

| Option | Why not |
|---|---|
| Grow the control group last, so that the stations' marks cover every sole shard | The registry would have one copy for as long as the backlog takes to copy, and a lost disk would then cost the shards that were already safe |
| Make a sole shard wait for an override after every restart | An override fails all pending traffic, and a restart during growth is ordinary |
| Compare with a file beside `generation_file` | It is rolled back with the machine |
| Record each sole shard's last commit in the control group | Chosen |

## The decision

The traffic mark, which a sole voter already committed within 0.25 s of its traffic, now has the term and index of each shard that the gateway leads alone. The barrier of its next start returns them.
The control group is in turn confirmed by its other voters or, if it has none, by the stations. Until they have, it answers no other gateway's first barrier.

Whether a gateway is a sole voter comes from the voters in the logs. A placement names a gateway before it has the log, and keeps one that an override has removed.

A learner's log is evidence of a rollback, not a remedy. It lacks an unknown number of commits, so the voter no longer continues from it without an override.

The witness is asynchronous, like the stations' marks: it misses the last quarter of a second, and commits made while the control group has no leader.

The same record tells a new shard from one that has [lost all its disks](bugs/0.4-tools-1.md): the leader of any other shard enters its first position.
The record of joins could not: it is absent both after all replicas have joined and for the shards of earlier releases.
