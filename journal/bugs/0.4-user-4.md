# user-4: `push --check` could not replace root's file

- **Found by:** a model tester.
- **Symptom:** It failed with "operation not permitted".
- **Cause:** The snapshot needed a hard link, which the kernel refuses for another user's file.
- **Fix:** Such a file is moved to the snapshot. See [Installation as a transaction](../installation-transactions.md).
- **Test:** `TestLinuxCheckReplacesAndRestoresAnotherUsersFile`.
- **Cost:** Its name was absent between two renames, until [pushes-2](0.4-pushes-2.md).
