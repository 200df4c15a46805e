# api-11: a retry skipped admission

**Found by** a model tester of the API. `stream retry` queued a stream to a `--live-only` port in a gap.

**Cause.** `Retry` was logged as a plain command.

**Fix.** The leader checks the port rule, the event quota and the contact volume up to the bytes' deadline. Queue space and the stream count do not change in a retry. A filtered retry stops at the first refusal, so that no later stream overtakes.

**Test.** `TestRetryAndLowerPriorityAreAdmitted` (httpapi).

**Cost.** A retry can now be refused with 507.
