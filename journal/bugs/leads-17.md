# In a restored cluster, a late stream overtook all earlier ones

**Found by** a model tester of other testers' leads.

**Symptom.** A command with `--after` was connected before 300 that preceded it.

**Cause.** Its position in the order lacked the generation's offset, which stream numbers have.

**Fix.** The position has that offset.

**Test.** `TestLateStreamFollowsEarlierOnesInARestoredCluster`.

**Cost.** None.
