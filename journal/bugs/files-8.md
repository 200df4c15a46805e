# files-8: a push after an unconfirmed cancellation sent nothing

Found by a model tester of file transfers.

**Symptom.** `push` or `job retry` exited 0 with the old job, which then ended `cancelled`.

**Cause.** `unconfirmed` counted as unfinished, but as neither retryable nor a failure.

**Fix.** It gets a new attempt of the same job, whose version the agent installs once, so `--then` cannot run twice. The transfer stays in doubt until a receipt. A push that ends `unconfirmed` exits 1.

**Test.** `TestPushAfterAnUnconfirmedCancellationIsInstalled`.

**Cost.** The link may carry the unconfirmed bytes twice.
