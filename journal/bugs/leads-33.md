# leads-33: a change of priority skipped admission

**Found by** a model tester who followed earlier testers' leads. `stream priority ID bulk` succeeded although no byte could then arrive by the deadline.

**Cause.** `SetPriority` was logged as a plain command.

**Fix.** A lower priority is refused with `contact_volume` if the stream's pending bytes would no longer fit.

**Test.** `TestRetryAndLowerPriorityAreAdmitted` (httpapi).

**Cost.** The change can now be refused with 507.
