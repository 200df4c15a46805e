# external-3: an update that ran out of memory never fell back

Found by a model tester.

**Symptom.** Under the shipped unit, the update still ran after eight OOM kills.

**Cause.** systemd's default `OOMPolicy=stop` ended the supervisor too, which counted failures in memory. The kill of a gateway's delta worker stopped that gateway likewise.

**Fix.** The unit has `OOMPolicy=continue`, and `supervision` stores the count.

**Test.** `TestFailureCountSurvivesRestartOfSupervisor`.
