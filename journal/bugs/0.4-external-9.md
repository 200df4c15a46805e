# external-9: a manifest was collected before its index was pushed

- **Found by:** a model tester.
- **Symptom:** In a store that was 55 % full, the index got `MANIFEST_BLOB_UNKNOWN` 15 minutes later.
- **Cause:** Half of the quota shortened the idle time from a day to 10 minutes, although nothing needed the space.
- **Fix:** Only a refusal, or a shortage of the disks, shortens it.
- **Test:** `TestStoreThatIsOverHalfFullKeepsARecentBlob`.
- **Cost:** Unused content stays on the disks for up to a day, within the quota.
