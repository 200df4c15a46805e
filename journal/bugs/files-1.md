# files-1: a running push revived cancelled targets

Found by a model tester of file transfers.

**Symptom.** `job cancel` reported 24 of 24 targets cancelled; 8 then installed the file and ran `--then`.

**Cause.** A cancellation left the attempt number unchanged, so the gateway took the original push for a retry.

**Fix.** A cancellation raises the attempt of every target that could still be sent, including failed and cancelled ones. A cancelled transfer never ends `interrupted`, which a waiting sender would resume.

**Test.** `TestRunningPushDoesNotReviveACancelledTarget`.

**Cost.** None; clients of 73b1aa6 already send the attempt that they saw.
