# jobs-10: a job that had succeeded ended `failed`

- **Found by:** a model tester.
- **Symptom:** Its receipt expired on board in a gap that outlasted the job's lifetime.
- **Cause:** The reply inherits the stream's lifetime, and no attempt followed the deadline.
- **Fix:** For 72 hours after the deadline, the gateways send a query that cannot start anything.
- **Test:** `TestReceiptIsQueriedAfterTheDeadline`.
- **Cost:** One more round trip. Deletions and updates get no query.
