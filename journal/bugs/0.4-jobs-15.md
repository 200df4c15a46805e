# jobs-15: a failed push was installed

- **Found by:** a model tester.
- **Symptom:** With three free inodes, the push failed and its file was in place.
- **Cause:** The error of the record, which follows the rename, was returned like an earlier one.
- **Fix:** The record is part of the transaction. An error of the command's records says that the file is installed. See [Installation as a transaction](../installation-transactions.md).
- **Test:** `TestLinuxFileAndImagePushChangeNothingAfterADiskFault`.
