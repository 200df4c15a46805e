# plan-5: a rescheduled booking overwrites its earlier pass report

**Found by** a model tester of the plan and estimates. A missed pass disappeared, and bytes moved to another station.

**Cause.** A record was found by contact ID alone.

**Fix.** From command revision 3, a contact at another station or without overlap starts a new record. The report matches planned contacts by the same rule.

**Test.** `TestRebookedContactIDGetsANewRecord`.

**Cost.** None.
