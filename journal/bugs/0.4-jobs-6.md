# jobs-6: a deletion ignored its failed dependency

- **Found by:** a model tester.
- **Symptom:** It removed the old firmware after the new one was rolled back.
- **Cause:** The agent reads the dependency only of a push or a run.
- **Fix:** The gateways open no stream for another operation until that job has succeeded.
- **Test:** `TestDeletionHasNoStreamUntilItsDependencyHasSucceeded`.
- **Cost:** The deletion needs one more round trip, which can be a gap.
