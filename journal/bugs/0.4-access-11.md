# access-11: A reused `Idempotency-Key` gave 200 without an effect

Found by a model tester.

**How it showed.** A second grant, or a revocation after a retirement, got the first result under the same key.

**Cause.** The request ID covered neither the query nor the body.

**Fix.** The ID also has a digest of both. The control group's leader refuses a recorded key with another digest before it logs anything, so the state machine is unchanged. Plan changes get the same check.

**Test.** `TestKeyOfAnotherGrantOrRemovalGivesAConflict` and `TestKeyOfOtherContentIsRefused`.
