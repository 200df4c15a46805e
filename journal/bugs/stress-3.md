# A returning gateway filled its disk before it compacted

Found by a model tester of overload.

- **Symptom.** After 100 s away, in which the backlog turned over, a gateway stayed 100 % full with 2 kB queued.
- **Cause.** Catching up ignored the reserve, compaction waited 25 s, and ran only after a checkpoint, which no longer fitted.
- **Fix.** A follower takes no payloads under 4 free segments. Under 10 it compacts without a delay, including the payloads of a snapshot in progress.
- **Tests.** `TestReturningReplicaFreesTheOldBacklogToStoreTheNewOne`.
- **Cost.** A nearly full disk copies payloads that might soon have been freed.
