# scale-1: a reader of events that falls behind takes most of the CPU time

- **Found by:** a model tester, on release 0.4.
- **Symptom:** With four fleets on three gateways, one gateway fault left the readers of events behind. Listing events took up to 65 % of the CPU time, which caused more refusals and so more events. On one machine, a backlog in 28 shards cost 12 times one in a single shard.
- **Cause:** Every shard was asked for a whole page, of which one page was kept. No admission counted the work.
- **Fix:** [A lazy merge](../queries.md), and `Limiter.WaitForListing`.
- **Test:** `TestMergeGetsTheFirstItemsAtACostThatFollowsTheLimit`.
- **Cost:** A page whose events are spread unevenly takes several round trips.
