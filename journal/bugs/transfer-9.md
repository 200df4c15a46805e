# transfer-9: a deliberate second push with a command joined the finished job

Found by a model tester of file transfers.

**Symptom.** After an interrupted `push --then` whose job then finished, a second push sent nothing and exited 0 with `installed`.

**Cause.** The fix of leads-6 took it for the repeat of the first. The two cannot be told apart.

**Fix.** That push is refused, until `job show` has printed the first result. `job list` does not count, because a monitor on the same machine could then make a repeat run the command twice.

**Test.** `TestInterruptedPushWithACommandIsRefusedUntilItsResultIsShown`.

**Cost.** A script that repeats an interrupted push after its job has finished gets exit 1, and must run `job show`.
