# user-9: a dry run planned a push that was then refused

- **Found by:** a model tester.
- **Symptom:** Its arrival followed its deadline.
- **Cause:** The estimate ignored the lifetime.
- **Fix:** The plan has the deadline, and a later arrival is a refusal, with exit code 3.
- **Test:** `TestPlannedTargetIsRefusedUnlessItCanArriveBeforeItsDeadline`.
