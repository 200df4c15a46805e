# volume-6: `stream list` and the latest events cost a whole page from each shard

- **Found by:** a model tester, on release 0.4.
- **Symptom:** With 28 shards, these listings cost 15 and 21 times as much as the same answer from one shard.
- **Cause:** That of [scale-1](0.4-scale-1.md).
- **Fix:** They use the same [merge](../queries.md).
- **Test:** `TestMergeGetsTheFirstItemsAtACostThatFollowsTheLimit`, `TestEveryListingFiltersBeforeItLimits`.
- **Cost:** A shard that has much of the answer is scanned two to four times.
