# jobs-12: an evicted dependency counted as success

- **Found by:** a model tester.
- **Symptom:** `push --after` a rolled-back job was installed once later jobs had evicted its record.
- **Cause:** A job's stream without a record was taken for a plain stream, which was delivered.
- **Fix:** The dependent job fails, unless one of its attempts has seen the success.
  The evicted successes of a running rollout counted as failures, and halted it. Each now has a record of its own kind, which only other rollouts can evict.
- **Test:** `TestEvictedDependencyIsNoSuccessUnlessAnAttemptHasSeenThat`, `TestEvictedSuccessDoesNotHaltARollout`.
- **Cost:** A dependency on an evicted job that had succeeded fails too. A rollout's target needs one more write.
