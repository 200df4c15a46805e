# operator-6: a removed engineer's retired device could not be revoked

**Found by** a model tester of the operator's tools. Its saved command ran.

**Cause.** Authorization needed the account.

**Fix.** The account's tombstone has its customer. An operator needs no tombstone.

**Test.** `TestRetiredDeviceOfARemovedAccountCanBeRevoked`.

**Cost.** A new table in the registry and in backups.
