# clients-14: a new client's filtered cancel and retry failed against gateways of 73b1aa6

Found by a model tester of the clients.

**Cause.** The client began with a `dry_run`, which those gateways reject.

**Fix.** After that rejection it makes the single call of 73b1aa6. A retry first checks a listing of the failed streams for bytes in doubt.

**Test.** `TestFilteredCancellationWorksWithoutDryRun`, `TestFilteredRetryIsCheckedWithoutDryRun`.

**Cost.** Such a gateway keeps leads-3 until its upgrade.
