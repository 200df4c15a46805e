# jobs-17: `push` failed without a job ID, and was installed

- **Found by:** a model tester.
- **Symptom:** The client lost its network after the creation.
- **Cause:** Only an interruption and `run` added the notice.
- **Fix:** Every request that changes a job says that it may have taken effect, unless the gateways have rejected it.
- **Test:** `TestOnlyARejectionProvesThatNoJobExists`.
