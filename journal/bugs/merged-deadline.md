# A merge moves a stream's deadline

**Found by** `TestGoldenDataIsDeliveredOnce`, which failed now and then: the deadline of a stream saved by 73b1aa6 had moved by 4 ms.

**Cause.** A merged extent has its last byte's deadline, and a stream's deadline is that of its first extent. Since the fix of old-7, a new leader merges the runs that it finds, 2 s after its start. The test failed if it read the stream later than that. A stream written to a running leader had its deadline moved in the same way, by up to 2 s.

**Fix.** The leader leaves the extents that have the oldest byte's deadline out of runs with later ones. The `Merge` command has the same effect as before. Later bytes are still merged, within the bounds of docs/internals/custody.md; old-7 says why.

**Test.** `TestMergeKeepsTheDeadlineOfTheOldestByte` (custody).

**Cost.** One more extent, about 80 bytes, for each stream that is merged.
