# external-2: A sign-in without a `groups` claim cancelled saved traffic

Found by a model tester.

**How it showed.** With the overage marker of Microsoft Entra ID instead of `groups`, `login` succeeded, and the person's saved command failed as `forbidden`.

**Cause.** An absent claim was read as an empty list.

**Fix.** An absent claim changes no group. The sign-in is refused if a stored group has a grant: to accept it would keep a person in a group for ever at a provider that omits empty lists.

**Test.** `TestAbsentGroupsClaimChangesNoGroup`.
