# user-5: a directory push ignored a file's new mode

- **Found by:** a model tester.
- **Symptom:** A key stayed 0644 after `chmod 600` and a push.
- **Cause:** The agent compared only the owner's execute bit before it skipped a file.
- **Fix:** It compares all permission bits, after its umask. A private subdirectory is created with its mode.
- **Test:** `TestLinuxDirectoryPushFollowsTheModelThroughDiskFaults`.
