# guards3-8: `safe-to-stop` ignored the rebuild of a history index

- **Found by:** a model tester, in the fix of [queries-3](0.4-queries-3.md).
- **Symptom:** Each gateway got an empty disk in turn, after `safe-to-stop --wait`. No complete index remained, and opens waited: 6 s with 250,000 finished streams, and 14 s with 600,000. `status` had no problem.
- **Cause:** Only the transfer of leadership knew of the rebuild.
- **Fix:** The replica reports it as it does missing entries, so `status` has `rebuilding`, and the other members are not safe to stop.
- **Test:** `TestReplicaThatRebuildsItsIndexMakesAStopUnsafe` and `TestLeadershipReturnsToARebuildingReplicaOnlyAfterItsRebuild`.
- **Cost:** In that case, `safe-to-stop --wait` took 12 s instead of 1 s.
