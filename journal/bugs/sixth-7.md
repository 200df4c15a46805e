# sixth-7: dashboard and profile wireguard ignored SIGTERM on a full pipe

Found by a model tester of the clients' fixes.

**Symptom.** With a full pipe as stdout, both still ran 7 s after SIGTERM.

**Cause.** The fix of [third-3](third-3.md) missed their writes.

**Fix.** The same guard covers them, the messages of the deployment commands, the file agent's log, and the simulator's `up` and `demo`.

**Test.** `TestCancellationEndsACommandWhoseStdoutAndStderrAreFull` has both commands, and failed for both. The real ones exit after 4.1 and 4.0 s with stdout and stderr full. `TestSIGTERMEndsUpAndDemoWhoseStdoutIsFull` runs the other two as processes.

**Cost.** That of third-3.
