# Queries over all shards

**Problem.** A listing asked every shard for its whole limit. With 28 shards, a page of events cost 12 times what it cost from one shard, and readers that had fallen behind kept the gateways saturated ([scale-1](bugs/0.4-scale-1.md)).

| Option | Result |
|---|---|
| Take an equal part of the page from each shard | A model tester's experiment. It cut the readers' share of the CPU time from 9 to 65 % to 1 to 2 %, but loses the order by time |
| Fetch from one shard at a time, when the merge needs its next item | Exact and minimal, but one round trip after another, up to 100 for a page. Not built |
| Keep each follower's unused events for its next page | Helps only `follow=true`, and holds memory for each follower. Not built |
| **Ask each shard for its share, then in rounds those whose next item may be in the answer** | Chosen. In the test's five distributions it fetches at most 4 times the limit, plus a constant for each shard, in at most 8 rounds |

A further round of events continues at the shard's cursor. Streams and the latest events are requested again from the start with a larger limit, which needs no new field: a leader of 0.4 would ignore one, and its reply would look like the end of its list.
Growth by a factor of 3 bounds the repeated work.

The latest events are not exactly sorted within a shard, because an event from a spacecraft, or from a gateway without a quorum, is logged later than its time. The merge looks past 12 of those in a row; before, it looked past `limit`.
A longer run at the end of a shard's share can hide that shard's newer events from `/v1/events/latest`, but never from `/v1/events`. An exact answer needs an index by time, and so a rebuild of every index at the upgrade. The same cost ruled out an index
by customer and spacecraft, so the scan intersects the two that exist.

With 28 shards, a backlog of events now costs 1.9 times what it costs in one shard, `stream list` 1.9 times (before, 15), and the latest events 1.8 times (21).

**Admission.** A listing takes a turn in the existing limiter, charged by its limit. The first version charged the customer's own share. An existing test showed why that is wrong: a customer whose traffic is refused could not read the events that say so.
So each customer's listings have a share of their own.

## Followers at ten fleets

With 261 shards, 26 followers of the whole fleet still fell 15 minutes behind on six saturated gateways, and the drain could not end. When nothing else was left to do, they took 20 cores.
A page of 1,000 events needs four from each shard, and fetches 17. So a follower paid for 261 calls, index searches and turns in the queue of scans for each page, and discarded three quarters of what it got.
The 28 shards above had hidden that.

A follower whose pages are full now doubles the pages that it reads at once, up to 64 events for each shard and 16 pages. Each page keeps its own cursor. A follower of a few shards reads as before, and holds no more memory.
