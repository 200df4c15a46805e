# user-14: a rollout that only expired exited 1

- **Found by:** a model tester.
- **Symptom:** The manual says 4.
- **Cause:** The error of a halt returned before the check, which read only the first failure.
- **Fix:** The code is 4 if every failure but the halted targets is an expiry.
- **Test:** `TestErrorOfAHaltedRolloutHasATrueCodeAndAdvice`.
