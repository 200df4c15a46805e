# tools-12: a repeated `push --then --after` sent its command twice after a restore

- **Found by:** a model tester.
- **Symptom:** The repeat became a second job.
- **Cause:** The backup drops a satisfied dependency, so the options differed, and only a running job blocked a new one.
- **Fix:** A job with the same file and command that a restore or an override has left in doubt blocks the push, whatever its options.
- **Test:** `TestPushContinuesNoJobFromBeforeARestore`, `TestPushWithACommandIsRefusedWhileARestoredJobIsInDoubt`.
- **Cost:** The repeat is refused, and `job retry` finishes the job.
