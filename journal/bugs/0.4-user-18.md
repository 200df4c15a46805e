# user-18: Container tools failed after each sign-in, without a reason

Found by a model tester.

**How it showed.** skopeo got `unauthorized` after the next `login`, and the registry's address could change.

**Cause.** The tools keep the session's token, and the preferred gateway was a hash of that token.

**Fix.** `login` tells a user who has configured the tools to run `registry login` again, and the manual says so. The gateway of a signed-in profile depends on its customer.

**Test.** `TestIsConfiguredFollowsWriteConfiguration`.
