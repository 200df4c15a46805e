# leases-2: `sudo passvpn plan show` locked the operator out of the deployment directory

Found by a model tester, in the fix of [limit-8](0.4-limit-8.md). Release 0.4 does not have it.

- **Symptom.** The first `plan` command ran as root. Each later `cluster` command of the directory's owner failed with "permission denied", and the owner could not copy a gateway's directory.
- **Cause.** Marking the bootstrap files as used replaced them, and created the lock file, as private files of root.
- **Fix.** Those files get the owner of their directory.
- **Test.** `TestRecordingTheFirstStartAsRootKeepsTheOwnerOfEachFile`.
