# api-7: one customer could use up another's event quota

**Found by** a model tester of the API. Opens with `after` set to another customer's finished streams gave `not_found`, but each charged the owner an event.

**Cause.** The leader recalled the dependency from the archive before anything checked its customer.

**Fix.** Only the caller's customer's streams are recalled, for opens and for filtered changes.

**Test.** `TestDependencyOfAnotherCustomerUsesNoEventQuota` (shard).

**Cost.** None.
