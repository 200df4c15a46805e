# agents-6: a filtered `stream retry` reversed two commands, or silently omitted one

Found by a model tester of file agents and clients.

**Symptom.** A and B failed, and so did a retry of A. A filtered retry then sent B before A, or with `--after` only A, and exited 0.

**Cause.** It ordered streams by their latest attempts, and the client did not compare the result with its selection.

**Fix.** A retry records the number of its first attempt, by which a filtered retry orders each spacecraft's streams. The client fails with the IDs of selected streams that were not retried.

**Test.** `TestFilteredRetryKeepsTheOrderOfTheFirstAttempts`; the last case of the filter test in `internal/cli/outcomes_test.go` now expects exit 1.

**Cost.** One stream field. A retry that 73b1aa6 made keeps the position of its own attempt.
