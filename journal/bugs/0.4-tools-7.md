# An emptied shard of a restored cluster never served again

Found by a model tester.

- **Symptom.** After the loss of its three disks, the shard had no leader, and an override changed nothing.
- **Cause.** It waited for the backup's keys, which a later bootstrap file lacks.
- **Fix.** Such a shard [needs an override](0.4-tools-1.md), which declares its keys lost, and so ends that wait.
- **Test.** `TestOverriddenShardServesWithoutTheKeysOfARestore`.
- **Cost.** None.
