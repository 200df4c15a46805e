# user-15: a halted run recommended a useless retry

- **Found by:** a model tester.
- **Symptom:** The retry skipped the failed command, and halted again.
- **Cause:** The advice ignored the failures' states.
- **Fix:** It names the `--max-failures` that continues, or no retry if none can help.
- **Test:** `TestErrorOfAHaltedRolloutHasATrueCodeAndAdvice`.
