# user-8: `push --wait` did not say that its job continues

- **Found by:** a model tester.
- **Symptom:** At the expiry of the sign-in, it exited 1 with only that error.
- **Cause:** Only a signal added the notice.
- **Fix:** Every error of a wait has it, unless the job is gone.
- **Test:** `TestEndedWaitSaysThatTheJobContinues`.
