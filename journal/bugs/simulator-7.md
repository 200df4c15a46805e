# simulator-7: a shard that was moved as the cluster was created never started

- **Found by:** the simulator, with seed 814800 at 00e691ab.
- **Symptom:** P5 failed: all three replicas of a shard stayed `recovering` and empty.
- **Cause:** A move had been waiting for the first control leader. That leader checked it against a registry to which the seed was not yet applied, found no such shard, and logged it behind the seed. So it escaped the guard of [old-13](old-13.md).
- **Fix:** The guard also refuses to move a shard that the applied registry lacks.
- **Test:** `TestShardIsNotMovedBeforeItsCreationIsApplied`, `TestRegressionSeeds`. It was not tried with separate processes. Unlike the simulator, the planner sets `ExpectedVersion` in its moves.
- **Cost:** None.
