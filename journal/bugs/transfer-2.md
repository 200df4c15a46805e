# transfer-2: a repeated push ran its command twice after an unrelated job

Status: open. The reported case is fixed; what remains is below.

Found by a model tester of file transfers.

**Cause.** Cancelled jobs and directories without a local copy counted as changes.

**Fix.** Cancelled or expired jobs that delivered nothing are ignored. After an unknown directory, the repeat is refused.

**Test.** `TestRepeatedPushQueuesItsCommandOnce`.

**Cost.** That repeat needs `job retry`. A failed later job still forces a new job.
