# ledger-1: a single gateway that was gaining its first peer erased the only copy of its queue

**Found by** a model tester of the promises.

**Symptom.** gateway-1 restarted with one damaged record, or with EIO for one start, while gateway-2 was copying the backlog. It erased its log and the intact mirror. None of 5 saved commands was delivered, and the shard never had a leader again.

**Cause.** `IsOnlyCopy` came from the placement, which names a new gateway before that has any data. It was the stated cost of [storage-13](storage-13.md).

**Fix.** A file beside `generation_file` marks the log once a gateway leads a group as its only voter or is its only placed replica, which also covers an override that leaves one voter. The mark is removed once, in every group, another gateway leads or another voter has matched the commit index. A start that finds it uses and keeps the mirrors, and erases nothing.

**Test.** `TestLogIsNotErasedUntilAnotherVoterHasItsCommits`.

**Cost.** A gateway that starts in that window writes mirrors until its next start. If a record and its mirror are both damaged, it refuses to start.

**Failed attempt.** With the mark in the data directory, a corrupt disk from before the growth was refused although its peers had every commit, which is storage-13.
