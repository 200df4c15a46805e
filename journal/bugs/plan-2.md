# plan-2: a repeated `plan apply` defeats `plan rollback`

**Found by** a model tester of the plan and estimates. The repeat made a version with no change, and the rollback restored the wrong plan with exit 0.

**Cause.** Dropping contacts that had ended an hour ago counted as an effect.

**Fix.** A change whose summary is empty and whose horizon is unchanged has an empty diff. The leader resolves that before logging, so logged commands keep their effect.

**Test.** `TestPruningAloneCreatesNoVersion`.

**Cost.** Ended contacts stay until the next real change.
