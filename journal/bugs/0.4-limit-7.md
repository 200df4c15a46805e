# limit-7: a restored state directory undid an installed push

- **Found by:** a model tester.
- **Symptom:** The file reverted, and the job stayed `installed`.
- **Cause:** A copy of a snapshot looked like one that a crash had left.
- **Fix:** The snapshot has its directory's birth time, which a copy cannot keep. See [Installation as a transaction](../installation-transactions.md).
- **Test:** `TestLinuxRestoredSnapshotUndoesNoCommittedPush`.
