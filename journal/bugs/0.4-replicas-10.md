# A leader whose reads hung kept its shard

Found by a model tester.

- **Symptom.** A pass carried nothing, and `status` listed no problem.
- **Cause.** Only writes had a timeout.
- **Fix.** A read that has taken 2 s stalls the disk as a write does: the gateway hands over its shards, and `status` shows `disk_stalled`.
- **Test.** `TestLeaderWhoseReadsHangHandsOver`.
- **Cost.** A disk that needs over 2 s to read 1 MiB now causes a change of leader. The first version timed whole jobs, which caused [queries-4](0.4-queries-4.md).
