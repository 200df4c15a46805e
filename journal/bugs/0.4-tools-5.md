# tools-5: a command that had run was `expired` after a restore

- **Found by:** a model tester.
- **Symptom:** The job had expired at the backup, and its retry was lost.
- **Cause:** Only running transfers were marked as in doubt.
- **Fix:** Every retryable transfer that ended before a restore or an override is read as in doubt, so backups of 0.4 are covered too. Its retry is marked as a repeat, and `--wait` exits 1.
- **Test:** `TestRestoreLeavesEveryRetryableTransferInDoubt`.
- **Cost:** Jobs that nobody had retried are in doubt too.
