# lifecycle-11: a removed payload blocked a restricted account's retry

- **Found by:** a model tester.
- **Symptom:** `job retry` was denied on all targets.
- **Cause:** A transfer without a payload matches no grant.
- **Fix:** A retry skips such a target.
- **Test:** `TestRestrictedRetrySkipsARemovedPayload`.
