# jobs-10: a job that had succeeded ended `failed`

- **Found by:** a model tester.
- **Symptom:** Its receipt expired on board in a gap that outlasted the job's lifetime.
- **Cause:** The reply inherits the stream's lifetime, and no attempt followed the deadline.
- **Fix:** For 72 hours after the deadline, the gateways send a query that cannot start anything.
  An update's query is its request, which has the deadline. A deletion's is a new operation, because an agent of 0.4 would ignore the dependency and delete.
- **Test:** `TestReceiptIsQueriedAfterTheDeadline`, its two variants for deletions and updates, and `TestDeletionQueryOnlyReturnsTheReceipt`.
- **Cost:** One more round trip. With an agent of 0.4, a deletion still ends in doubt, which is true: that agent returns a deletion's receipt only to a request that would also delete.
- **Found later, by reading:** If the query followed a lost dependency, that agent's rejection was reported as "the job has not finished". It now ends in doubt too (`TestDeletionWithoutItsDependencyIsNotReportedUnfinishedOnARejectedQuery`).
