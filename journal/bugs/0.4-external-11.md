# external-11: Long lists of groups shortened the change log sevenfold

Found by a model tester.

**How it showed.** With 150 groups in each token, the log was full within 700 sign-ins.

**Cause.** Each sign-in logged all groups.

**Fix.** The change log names an account that already has the same groups, usually the person's own. Keeping only the groups that have a grant was rejected: moving a grant to another group would then cancel its members' traffic.

For a combination that no account has, it logs each name that one of the customer's latest 64 accounts has as an index, of about one byte. Indexing all accounts would cost a replay 300,000 names for each sign-in.

**Test.** `TestChangeLogHasEachSetOfGroupsOnce` and `TestChangeLogHoldsSignInsWithDistinctGroups`. The second first extrapolated from 20 sign-ins, and so counted the first copy of the names 250 times. It now measures after 80, with random sets of 1,000 groups.

**Cost.** A name that none of those accounts has is still logged whole, since a later grant may use it. `status` warns if that shortens the log to under a day. The leader uses the new fields only once no gateway runs 0.4.

**Open.** A model reviewer drew the 150 groups from 3,000 and 10,000 names. The log then holds 5,212 and 1,571 sign-ins. `TestChangeLogHoldsSignInsWithFewCommonGroups` shows the second.
