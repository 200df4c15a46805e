# leads-6: a repeated `push --then` ran its command twice

Found by a model tester of other testers' leads.

**Symptom.** An interrupted `push --then --wait` was repeated after the pass, and created a second job.

**Cause.** Only unfinished jobs were continued.

**Fix.** The client records a job with a command before it creates it, until a command has printed its result. An equal push continues such a job even if it has finished.

**Test.** `TestInterruptedPushWithACommandContinuesItsFinishedJob`.

**Cost.** The record is in the state directory, so a repeat from another machine is a new job; `job retry` is safe from anywhere.
