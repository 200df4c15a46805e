# external-11: Long lists of groups shortened the change log sevenfold

Found by a model tester.

**How it showed.** With 150 groups in each token, the log was full within 700 sign-ins.

**Cause.** Each sign-in logged all groups.

**Fix.** The change log names an account that already has the same groups, usually the person's own. Keeping only the groups that have a grant was rejected: moving a grant to another group would then cancel its members' traffic.

**Test.** `TestChangeLogHasEachSetOfGroupsOnce`.

**Cost.** A sign-in with a set of groups that no account has yet still logs all of it. The leader uses the new field only once no gateway runs 0.4.

**Still open.** The log holds about 700 such sign-ins with 150 groups each. `TestChangeLogHoldsSignInsWithDistinctGroups` is expected to fail.
A fix could log each name that an account already has as an index into the customer's sorted names, which takes a new stored field. Names that no account has cannot be omitted, since a later grant may use them.
