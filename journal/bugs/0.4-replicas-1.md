# Lost bodies kept a replica `rebuilding` without end

Found by a model tester.

- **Symptom.** With over 1 MiB of bodies that no replica had intact, a new replica was never promoted.
- **Cause.** The lost bodies filled the repair window in index order, so later ones never had an attempt.
- **Fix.** Only attempts in progress count, and the bodies take turns.
- **Test.** `TestLostBodiesBeyondTheRepairWindowGetAnAttempt`.
- **Cost.** None.
