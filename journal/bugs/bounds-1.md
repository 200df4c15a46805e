# bounds-1: a stream with `--after` is refused if it would arrive just before LOS

Open. Found by a model tester of the admission check of f96479d5. b2624549 does not have it.

**Symptom.** `send --after` of 1 MB fits a pass of 4.5 s, and the next pass is beyond its lifetime. It exits 3 with `contact_volume`. b2624549 delivers it in that pass.

**Cause, from reading.** `estimateEarliestArrival` uses `plan.EstimateOutcome`, which names the next pass for an arrival within `deliveryReportDelay` (500 ms) of LOS. That applies to the dependency too.

**Fix.** None was attempted.

**Test.** The expected failure `test/knownbugs/passes/dependent_near_los_is_refused.py`. Its control passed.
