# An abort was lost while its stream was `unconfirmed`

- **Found by:** a model tester of client records. The fix of history-10 caused it. Simulator seed 710180 ended in the same state.
- **Symptom:** The stream returned to `active` without a client, and the payload got no RST. A cancellation ended `expired`.
- **Cause:** Aborts, abandonment, the idle timeout and reservations took a conditional cut for a final one.
- **Fix:** They count such a stream as still sending, and a later cut replaces the conditional one's outcome.
- **Test:** `TestAbortOfAnUnconfirmedStreamOutlastsTheCut`, `TestCancellationOfAnUnconfirmedStreamIsNotReportedAsExpiry`.
- **Cost:** None.
