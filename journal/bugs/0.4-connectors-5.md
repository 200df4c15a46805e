# connectors-5: a repeated `pull` returned the content from before a push, without a notice

Found by a model tester.

**Symptom.** An interrupted pull, a push and the repeat, all in one gap, gave the old content.

**Cause.** A request that was still queued counted as new, although it was ahead of the push.

**Fix.** Every continued request is compared with the later jobs.

**Test.** `TestRepeatedPullAsksAgainIfAPushFollowsItsQueuedRequest`.
