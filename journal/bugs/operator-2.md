# `cluster restore` refused a backup with an overbooked plan

**Found by** a model tester of the operator's tools.

**Symptom.** After `plan apply --overbook` or `set-antennas`, every backup failed with "its antenna count is 1".

**Cause.** `PrepareSeed` checked the plan like a new change.

**Fix.** A seed may exceed antenna counts.

**Test.** `TestSeedAcceptsAnOverbookedPlan`.

**Cost.** The plan of a handwritten bootstrap file is not checked against them either.
