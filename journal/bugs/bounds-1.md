# bounds-1: a dependent that would arrive just before LOS was refused

**Found by** a model tester of the fix of [chains-2](chains-2.md). It was a regression of the fix of [witness-4](witness-4.md).

**Symptom.** `send --after` of 1 MB exited 3 with `contact_volume`, although a pass of 4.5 s carries it. The next pass was beyond its lifetime.

**Cause.** The lower bound used `EstimateOutcome`, which names the next pass for an arrival within 500 ms of LOS.

**Fix.** It uses `EstimateDelivery`.

**Test.** `TestDependentThatArrivesJustBeforeLOSIsAdmitted`.

**Cost.** Such a dependent can be admitted and then expire, as an independent stream can.
