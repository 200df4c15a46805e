# user-7: commands started with SIGPIPE ignored

- **Found by:** a model tester.
- **Symptom:** A pipeline into `head` ran until its timeout.
- **Cause:** Children inherit an ignored signal.
- **Fix:** The services install a handler instead, which `exec` resets.
- **Test:** `TestLinuxChildProcessInheritsNoIgnoredSIGPIPE`.
