# A backup took gigabytes of a gateway's memory

Found by a model tester.

- **Symptom.** With 400,000 keys the gateway exceeded 2 GiB and lost its shards. With 2,000 fleet jobs the backup failed.
- **Cause.** All records were gathered, and encoded three times.
- **Fix.** The gateway [streams](../streamed-backups.md) a page of keys, or the jobs of one spacecraft, at a time.
- **Test.** The acceptance tests of the restore check the content. `TestBackupHoldsNoEarlierPagesInMemory` bounds the heap of the API and the client. That of the shards' export was only measured, on real processes.
- **Cost.** An error after the first MiB aborts the response, and its cause is only in the gateway's log.
