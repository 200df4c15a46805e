# A stream was `delivered` although its payload got a RST

- **Found by:** a model tester of the edge.
- **Symptom:** An expiry or cancellation in a gap, after the last byte and before the FIN, gave `delivered` and a RST.
- **Cause:** The spacecraft obeyed the cut, and the ground chose the outcome from byte counts.
- **Fix:** See leads-4 and history-10. After such an expiry the FIN is delivered. A cancellation gives a RST and `cancelled`.
- **Test:** `TestCancellationThatPrecedesTheFINIsNotReportedDelivered`, `TestExpiryOfDeliveredRequestIsRevoked`.
- **Cost:** None of its own.
