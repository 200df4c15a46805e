# leads-15: token revoke missed its token

**Found by** a model tester who followed earlier testers' leads. It exited 0, and the token still worked.

**Cause.** An enrolling client chooses its hash, so IDs can be equal, and only the first match was removed.

**Fix.** All matches that the caller manages are removed.

**Test.** `TestRevocationRemovesEveryTokenWithTheID`.

**Cost.** None.
