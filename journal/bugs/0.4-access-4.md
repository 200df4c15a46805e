# access-4: A replaced session could not be revoked

Found by a model tester.

**How it showed.** After the next sign-in, `device revoke` gave `not found`, and the saved command was delivered.

**Cause.** A sign-in deletes an ended session's record, which a revocation needed.

**Fix.** A revocation of such an ID adds a tombstone for the caller's customer, which `Registry.AllowsTraffic` reads. See [the design](../access-loss.md).

**Test.** `TestEachLossOfAccessAgainstEachKindOfTraffic`. `TestAnotherCustomerCannotRevokeAReplacedSession` shows its scope.

**Cost.** A new field in the control log, which the leader refuses while a gateway runs 0.4.
