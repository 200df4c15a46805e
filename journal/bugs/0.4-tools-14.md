# tools-14: The revocation of a removed account's device was missing from its customer's audit log

Found by a model tester.

**How it showed.** The administrator saw no entry, and the operator one without account or customer.

**Cause.** The entry took both from the live account.

**Fix.** Such a revocation adds a device's tombstone, as for [access-4](0.4-access-4.md), whose entry has both. Entries that 0.4 logged replay unchanged.

**Test.** `TestRevocationOfARemovedAccountsDeviceIsInItsCustomersAuditLog`.
