# A payload was reset for a stream that a receive-only pass had delivered

- **Found by:** a model tester that followed other testers' leads.
- **Symptom:** The ground said `delivered`, and the payload got a RST at the deadline.
- **Cause:** The spacecraft cut released bytes without waiting for a report.
- **Fix:** The conditional cut of history-10.
- **Test:** `TestPayloadIsNotResetForBytesThatArrivedInAReceiveOnlyPass`.
- **Cost:** If released bytes were really lost, the payload's RST waits for the next two-way pass.
