# user-10: a failed check's output lacked the failure

- **Found by:** a model tester.
- **Symptom:** The output ended within a passing test, without a notice.
- **Cause:** The agent kept the first 16 KiB.
- **Fix:** It keeps the end of stderr and of stdout, and says how much it has discarded. `job show` prints the lines below its table.
- **Test:** `TestLinuxFailedCheckReportsTheEndOfItsOutput`.
