# user-1: a failed directory push left a mix of two versions

- **Found by:** a model tester.
- **Symptom:** A file had become a directory. The push failed after it had replaced most other files.
- **Cause:** The agent found conflicts while it renamed.
- **Fix:** It plans and stages the whole push first, and applies it under a snapshot. See [Installation as a transaction](../installation-transactions.md).
- **Test:** `TestLinuxDirectoryPushFollowsTheModelThroughDiskFaults`.
- **Cost:** A directory needs free space for all its changed files at once.
