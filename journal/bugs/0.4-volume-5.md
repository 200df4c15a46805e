# volume-5: a search of the jobs took a gigabyte

- **Found by:** a model tester.
- **Symptom:** With 2,000 jobs of 299 targets, each search took 12 CPU seconds.
- **Cause:** The gateway fetched and decoded every transfer, and the shards sorted a whole scope for its latest records.
- **Fix:** The shards filter by encoded bytes, and have an index by creation. The gateway reads pages until the listing is full.
- **Test:** `TestListingReadsOnlyTheRecordsOfItsAnswer`, `TestListingEqualsAFilterOfAllJobs`.
- **Cost:** One more index entry for each record. A search without a match still scans the records' bytes.
