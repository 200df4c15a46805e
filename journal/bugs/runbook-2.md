# runbook-2: a false `delayed` event after a pass that a plan cut short

- **Found by:** a model tester of the operator's procedures.
- **Symptom:** A connection wrote again before the former LOS, and got `delayed` although the bytes arrived at their first estimate.
- **Cause:** The fix of [standby-2](standby-2.md) ended a baseline only at the planned end of its pass.
- **Fix:** From revision 5, a write clears the baseline if every earlier byte is delivered.
- **Test:** `TestWriteBeforeAFormerLOSIsDelayedOnlyBehindUndeliveredBytes` fails without the fix. With separate processes the cut gives no event, and a real slip one.
- **Cost:** Such a write can log one more estimate.
