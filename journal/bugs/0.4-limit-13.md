# limit-13: empty directories were omitted silently

- **Found by:** a model tester.
- **Symptom:** A pushed tree lacked its spool directory.
- **Cause:** A batch had only files and links.
- **Fix:** A second batch lists the directories. See [Installation as a transaction](../installation-transactions.md).
- **Test:** `TestLinuxDirectoryPushFollowsTheModelThroughDiskFaults`, `TestLinuxEarlierDeletionKeepsAnEmptyDirectory`, `TestTreeListsEmptyAndPrivateDirectoriesAfterItsFiles`.
- **Cost:** An agent of 0.4 still omits them.
