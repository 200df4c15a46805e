# A restart of all gateways waited for ones that had been replaced

**Found by** a model tester of storage.

**Symptom.** After the replicas of two dead gateways were rebuilt, the remaining three did not resume from a common restart.

**Cause.** Recovery also awaits the latest placement, and at a start that was the checkpoint's or the bootstrap file's.

**Fix.** It is that of the committed log ([storage-8](storage-8.md)), or of `generation_file` ([storage-4](storage-4.md)).

**Test.** `TestRecoveringReplicaPublishesThePlacementOfItsLog`.

**Cost.** None beyond those fixes.
