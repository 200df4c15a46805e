# A large backup could not be restored

Found by a model tester.

- **Symptom.** `cluster backup` exited 0 with 297 MiB, and `cluster restore` refused any file above 256 MiB.
- **Cause.** The restore and the gateway read it with the plan files' reader, which also replaced no-break spaces.
- **Fix.** Both [scan the list of keys](../streamed-backups.md), one record at a time. `cluster backup` runs the same scan before it replaces the file.
- **Test.** `TestBackupFileIsReplacedOnlyByOneThatRestoresItsKeysUnchanged`, `TestRestoredKeysAreReadFromTheUnchangedBootstrapFile`, `FuzzSplitDocument`.
- **Cost.** A backup is no longer indented.
