# jobs-8: `engineer remove --retire` failed the account's accepted jobs

Found by a model tester.

**How it showed.** A later stage, or the whole file after a rejected delta, ended `failed (the device may not reach this payload)`.

**Cause.** `AuthorizeSavedFlow` took the device's customer only from a live account.

**Fix.** It also reads the tombstone, and asks `Registry.AllowsTraffic`. See [the design](../access-loss.md).

**Test.** `TestEachLossOfAccessAgainstEachKindOfTraffic`.
