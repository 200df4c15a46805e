# core-2: a stream on board misses its pass without an event

- **Found by:** a model tester, on release 0.4.
- **Symptom:** A command with `--after` arrived a pass later than estimated, and got only `delivered`.
- **Cause:** The estimator visited only streams with bytes on the ground.
- **Fix:** It also visits those that wait on board for their dependency or for an earlier stream of their class.
- **Test:** `TestDependentOnBoardIsDelayedWithItsDependency`.
- **Cost:** The updates continue every 5 s while a queue has a dependent, or two streams that are not connected.
