# user-13: `run TARGET df -h` exited 0 and ran nothing

- **Found by:** a model tester.
- **Symptom:** It printed the help.
- **Cause:** The parser took `-h` before it checked the arguments.
- **Fix:** `-h` after the targets and a further word is a usage error.
- **Test:** `TestRunWithoutItsSeparatorIsAUsageError`.
