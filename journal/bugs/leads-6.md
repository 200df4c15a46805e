# leads-6: a repeated `push --then` ran its command twice

Found by a model tester of other testers' leads.

**Symptom.** An interrupted `push --then --wait` was repeated after the pass, and created a second job.

**Cause.** Only unfinished jobs were continued.

**Fix.** The client records a job with a command before it creates it, until a command has printed its result. If such a job has finished, an equal push is refused (see transfer-9).

**Test.** `TestInterruptedPushWithACommandIsRefusedUntilItsResultIsShown`.

**Cost.** The record is in the state directory, so a repeat from another machine is a new job; `job retry` is safe from anywhere.
