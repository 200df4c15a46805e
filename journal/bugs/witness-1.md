# witness-1: commands with `--after` were connected out of saved order

This page describes release 0.3. [A later decision](../stream-ends-and-stalls.md) closes what it leaves open.

Status: open. It is fixed for the dependents of one stream. A later stream with no dependency, or with one that is delivered first, still overtakes a waiting dependent.

Found by a model tester of recorded histories.

**Symptom.** Two commands with the same `--after` were reversed if an idle connection was opened between them.

**Cause, fix and cost.** Those of [witness-6](witness-6.md).

**Test.** `TestDependentsOfOneStreamKeepTheirOrder` fails without the fix, and the case keeps the order on real processes. `dependent_is_overtaken.py` shows the remainder.

**Not tried.** Holding later streams behind a waiting dependent conflicts with P5. One `--after` on a bulk upload of several passes would stop the engineer's
commands and sessions for those passes, and let them expire beside a usable link. An upload that waits for a later connection of its engineer would deadlock.
