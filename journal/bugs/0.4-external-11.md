# external-11: Long lists of groups shortened the change log sevenfold

Found by a model tester.

**How it showed.** With 150 groups in each token, the log was full within 700 sign-ins.

**Cause.** Each sign-in logged all groups.

**Fix.** A replay must give each account the same grants, which needs only the groups that have one. The live account still has all groups, so a grant can move to another group without cancelling traffic.
A sign-in logs an account that has the same groups, usually the person's own, or else a list of up to 128 bytes whole. Of a longer list it logs the groups that have a grant, at about one byte each.
A group's first grant then logs the members that may be missing.

**What failed.** The first fix logged each name as an index into those of the latest 64 accounts. A model reviewer drew the 150 groups from 10,000, and the log held 1,571 sign-ins.
No lossless code can help with names that never repeat: 5,000 such lists have 13 MB of entropy, and each station rewrites the log after every change.
A flag in the grant's command would not do either, because a new leader omits new fields while it has not heard each gateway. So the registry records that a sign-in has omitted groups, which no log of 0.4 causes.

**Test.** `TestChangeLogHoldsSignInsWithDistinctGroups`, `TestChangeLogHasEachSetOfGroupsOnce`, and `TestReplayGivesEachAccountTheGrantsOfItsGroups`, which fails without the logged members.

**Cost.** A restore knows only the granted groups of a long list that has changed since the backup. A later grant to one of the others applies from that person's next sign-in, as if they had just joined it.
Each granted group of a changed list costs a byte, so several hundred in every sign-in still shorten the log, and `status` warns. The leader uses the new fields only once no gateway runs 0.4.
