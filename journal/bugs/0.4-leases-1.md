# leases-1: A second restore gave an account another person's groups

Found by a model tester, in the fix of [external-11](0.4-external-11.md). Release 0.4 does not have it.

- **Symptom.** The cluster was restored from Monday's backup, two people signed in, and it was restored from Tuesday's. Both could then use the grant of `admins`. One had left that group, and the other had never been in it.
- **Cause.** A sign-in can be logged as "the groups of that account", which assumes that no replay gives the account more groups than it has live. After the first restore it had only its granted groups, and Tuesday's backup had all of them.
- **Fix.** An account whose groups come from a shortened sign-in has `HasOmittedGroups` until its next sign-in, and no logged sign-in refers to it.
- **Test.** `TestSecondRestoreGivesNoAccountAGroupThatItsTokenLacked`. The random test missed it, because no token had exactly the groups that a replay had left.
- **Cost.** A field in the account's record, which only a replay of a log of 0.5 sets.
- **What remains.** The second restore can return to such an account the groups of its own last token that the first had omitted, with their grants.
