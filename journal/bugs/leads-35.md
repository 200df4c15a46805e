# leads-35: expired tokens filled the quota

**Found by** a model tester who followed earlier testers' leads. New tokens were refused.

**Cause.** Nothing deleted expired tokens.

**Fix.** Adding a token deletes its customer's expired ones.

**Test.** `TestNewTokenDeletesExpiredOnes`.

**Cost.** A new field of registry changes.
