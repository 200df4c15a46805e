# pushes-5: an older push replaced a later one whose record was evicted

- **Found by:** a model tester, in the fix of limit-5.
- **Symptom:** A rollout was paused while a later push and 2 MiB of other jobs ended, and the agent lost its state. It then installed the older file.
- **Cause:** As in [pushes-3](0.4-pushes-3.md), the gateways took their list of jobs as complete.
- **Fix:** A held job also fails unchanged if records that ended after its creation may have been evicted.
- **Test:** `TestPushIsNotReleasedForANewStateAfterTheEvictionOfLaterJobs`.
- **Cost:** The table does not record evictions, so that is assumed from 1 MiB of ended jobs, if none is older than the held job.
