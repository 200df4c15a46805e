# transfer-2: a repeated push ran its command twice after an unrelated job

Found by a model tester of file transfers.

**Cause.** Any later job that might overlap the push forced a new job, beside the first one: a cancelled or failed job, or a directory without a local copy. So did another option, such as `--priority`.

**Fix.** Cancelled or expired jobs that delivered nothing are ignored. A push with a command is refused if an equal job is unfinished and a later one only may have changed its files, or if a job with its file and command was interrupted on this machine and may run or has run on one of its targets.

**Test.** `TestRepeatedPushQueuesItsCommandOnce`, `TestInterruptedPushWithACommandNeverGetsASecondJob`, `TestRepeatedPushIgnoresACancelledPushToItsPath`.

**Cost.** A refused repeat needs `job retry` or `job cancel`. A push with a command searches the job history if its path has any job.
