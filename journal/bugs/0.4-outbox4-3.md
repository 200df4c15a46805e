# outbox4-3: sent files took all inodes

- **Found by:** a model tester, in the [sent files](../sent-files.md).
- **Symptom:** On ext4 with its defaults, small files in deep directories left the camera no inodes, with most of the space free.
- **Cause:** Each kept file has its own copy of its directories. Counting it as 64 KiB covers only four inodes, at the default ratio.
- **Fix:** Kept files take no more inodes than they leave free.
- **Test:** `TestLinuxSentFilesLeaveHalfOfTheInodesFree`.
