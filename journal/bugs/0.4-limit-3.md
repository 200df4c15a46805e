# limit-3: `engineer remove --retire` discarded a restricted account's saved traffic

Found by a model tester.

**How it showed.** The command succeeded, and the stream ended `failed (forbidden)`.

**Cause.** The removal deleted the account's grants, against which its saved traffic was then checked.

**Fix.** The tombstone keeps the account's effective grants, and `grant.Check` uses them. See [the design](../access-loss.md).

**Test.** `TestEachLossOfAccessAgainstEachKindOfTraffic`.

**Cost.** A new field in the control log, which the leader refuses while a gateway runs 0.4. A customer's tombstones keep its latest 8,000 such grants.
