# external-4: The guard of CI providers accepted claims that every repository can have

Found by a model tester.

**How it showed.** With only `ref=refs/heads/main` or `sub=repo:*`, a job of another repository signed in and installed a file.

**Cause.** `bindsOwner` accepted any claim whose pattern had a literal first character.

**Fix.** It accepts only listed claims that name an owner, with a `*` only after that owner. A stored provider that fails the rule admits nobody until it is set again.

**Test.** `TestCIProviderNeedsAClaimThatNamesAnOwner` and `TestStoredCIProviderWithoutAnOwnerAdmitsNobody`.

**Cost.** A CI service with other claims needs a whole `sub`.
