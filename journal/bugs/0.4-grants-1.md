# grants-1: A series of other changes starved `device revoke` and `engineer remove`

Found by a model tester. The fixes of [access-4](0.4-access-4.md) and [limit-3](0.4-limit-3.md) caused it.

**How it showed.** With gateways 40 ms apart and a script that added 50 accounts a second, a revocation had not finished after 15 s. Release 0.4 took 0.4 s.

**Cause.** Both had become changes with an expected version of the registry, which any other change invalidates.

**Fix.** `commitRevocation` sends no expected version. It repeats a refused change only if the current registry gives another one. The same case then took 0.2 to 0.6 s.

**Test.** `TestUnrelatedChangesDelayNoRevocation` and `TestConcurrentRevocationsOfARemovedAccountsDeviceBothSucceed`.
