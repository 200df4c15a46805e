# leads-18: a customer's changes made an operator's rollback run twice

**Found by** a model tester who followed earlier testers' leads. It took 1,024 keyed changes before the repeat.

**Cause.** All accounts shared 1,024 remembered requests.

**Fix.** Each customer and each operator has 1,024 for the registry and 1,024 for the plan. The limit is still a count, not a time.

**Test.** `TestRequestsEvictOnlyTheirOwnScope`.

**Cost.** A larger control snapshot, with a new field.
