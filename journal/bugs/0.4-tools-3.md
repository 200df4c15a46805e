# tools-3: A backup showed customers' commands and output

Found by a model tester.

**How it showed.** An operator with only a profile read the output of `run`, and a `--then` command with its reply, in the backup file.

**Cause.** Only the registry's secrets were sealed.

**Fix.** The keys and jobs are sealed for the certificate authority, and `cluster restore` opens them. Omitting them would lose `job retry` after a restore. The holder of the deployment directory can still decrypt them, as they can issue the certificate of a gateway.

**Test.** `TestBackupHasJobsOnlySealed` and `TestRestoreOpensSealedKeysAndRejectsCorruptOnes`.

**Cost.** The backup format has version 2, and base64 makes those records a third larger.
