# witness-4: the estimate and admission of a stream with `--after` ignored its dependency

Status: open. The fix below refused streams that would have arrived. Since [chains-1](chains-1.md), admission counts only the dependencies' unreleased bytes,
so a dependent can still be admitted and expire behind other traffic (`test/knownbugs/passes/dependent_expires_behind_backlog.py`).

Found by a model tester of recorded histories.

**Symptom.** A command with a lifetime of 8 s, after an upload of 80 s, was admitted with an estimate 3 ms ahead, and expired.

**Cause.** Estimates scheduled a dependent as a ready stream, and admission looked only at its priority.

**Fix.** The estimate's scheduler gets a dependent once its dependency is complete, and the dependent's bytes start at the first planned downlink from then on.
An open or a retry that cannot arrive by its deadline is refused with `contact_volume`. Credit for an unknown length is limited to the volume after the dependency's earliest report.

**Test.** `TestEstimateAndAdmissionFollowTheDependency` fails without the fix. On real processes the command is refused.

**Cost.** Such a stream is now refused, also if a later plan would have carried it. A chain counts the wait for a downlink only after its first stream and before its last.
The limit on credit runs no scheduler, so it omits the traffic ahead of the dependency.
