# Two empty disks elected an old one

Found by a model tester. Release 0.4 has it too.

- **Symptom.** One gateway was down during a revocation, and the other two then lost their disks. The cluster resumed from the old disk without a problem in `status`, and the revoked token worked.
- **Cause.** Each empty replica took the other's empty answer for proof that their common quorum had committed nothing.
- **Fix.** An empty voter does not vote while a majority of the voters is empty. It logs that, `status` has `no_leader` or `recovery_blocked`, and an override then replays the stations' revocations and fails pending traffic explicitly.
  A gateway that has no `generation_file` yet, and a replica that has never joined its shard, have lost nothing, and do not count.
- **Tests.** `TestMajorityOfEmptyDisksWaitsForAnOverride` and `TestTwoEmptyDisksAndAnOldOneUndoNoRevocation`.
- **Cost.** Two lost disks need an override even if the third is current, which nothing can prove.
