# ops-4: after a restore, job retry failed for a push with --after

Found by a model tester of the operator's tools.

**Cause.** The backup kept the dependency, but has no stream without a key.

**Fix.** A backup drops a dependency that is delivered.

**Test.** `TestBackupDropsOnlyADeliveredDependency`.

**Cost.** One lookup for each unfinished job with a dependency. One that was not delivered at the backup, or is in an earlier backup, still makes the retry fail, since the order cannot be known to hold.
