# chains-1: a stream with `--after` was refused although its dependency was delivered in time

Status: fixed. A regression of the fix of [witness-4](witness-4.md).

Found by a model tester of dependencies.

**Symptom.** A command got `contact_volume` after an uplink-only pass or a station without a backhaul had carried its dependency,
or while the traffic ahead of the dependency was blocked, cancelled or about to expire. A piped upload was refused midway after a leader change.

**Cause.** Admission used the delivery estimate, which can be late. It counts other traffic, and only a leader's periodic update subtracts the bytes that were transmitted without a report.

**Fix.** Opens, retries and credit use one lower bound: only the unreleased bytes of the chain of dependencies precede the stream. It depends on replicated state and the plan alone. Estimates are unchanged.

**Test.** `TestDependentIsRefusedOnlyForUnreleasedBytesOfItsDependency` fails without the fix. On real processes the command is delivered in all seven variants, and the piped upload after a bulk dependency arrives whole.

**Cost.** Part of witness-4 is open again.

A refusal also lacked a retry time, and so said that no retry could succeed, if the dependency outlasted the plan. It now has the ordinary one (`TestDependentGetsARetryTimeIfItsDependencyOutlastsThePlan`).
