# jobs-2: a resumed job dropped its dependency

- **Found by:** a model tester.
- **Symptom:** After a spacecraft lost its disk, a run started although the stream of its `--after` had failed.
- **Cause:** Only the first attempt resolved the dependency.
- **Fix:** Every attempt does.
- **Test:** `TestEveryAttemptWaitsForAPlainStream`.
