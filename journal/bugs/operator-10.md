# operator-10: removing a spacecraft erased its usage and history (also leads-27)

**Found by** a model tester of the operator's tools. Its row of usage was gone, and its streams gave 404.

**Cause.** Only registered spacecraft had a shard and a queue.

**Fix.** Its tombstone keeps both.

**Test.** `TestStreamOutlivesTheRecordsThatItNames`.

**Cost.** Records that were removed before the upgrade have no tombstone.
