# jobs-12: an evicted dependency counted as success

- **Found by:** a model tester.
- **Symptom:** `push --after` a rolled-back job was installed once later jobs had evicted its record.
- **Cause:** A job's stream without a record was taken for a plain stream, which was delivered.
- **Fix:** The dependent job fails, unless one of its attempts has seen the success.
- **Test:** `TestEvictedDependencyIsNoSuccessUnlessAnAttemptHasSeenThat`.
- **Cost:** A dependency on an evicted job that had succeeded fails too.
