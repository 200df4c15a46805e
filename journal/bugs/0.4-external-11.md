# external-11: Long lists of groups shortened the change log sevenfold

Found by a model tester.

**How it showed.** With 150 groups in each token, the log was full within 700 sign-ins.

**Cause.** Each sign-in logged all groups.

**Fix.** The change log names an account that already has the same groups, usually the person's own. Keeping only the groups that have a grant was rejected: moving a grant to another group would then cancel its members' traffic.

**Test.** `TestChangeLogHasEachSetOfGroupsOnce`.

**Cost.** A sign-in with a set of groups that no account has yet still logs all of it. The leader uses the new field only once no gateway runs 0.4.
