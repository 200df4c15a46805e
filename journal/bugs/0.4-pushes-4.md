# pushes-4: an empty directory of the source failed a push that 0.4 installed

- **Found by:** a model tester, in the fix of limit-13.
- **Symptom:** The payload's `logs` was a link to another disk, and the source had an empty `logs`. The whole push failed.
- **Cause:** The plan resolved the directory as if it had to write there.
- **Fix:** The link stands for the directory. Any entry below it still fails the push.
- **Test:** `TestLinuxEmptyDirectoryKeepsALinkThatLeavesTheAgentsDirectory`.
