# After a restore, `job list` omitted the latest jobs

Found by a model tester of the operator's tools.

- **Symptom.** With 60 jobs on one spacecraft, the list lacked 14 of the latest 20 after a restore.
- **Cause.** The records of one restored slice have one `CreatedAt`, and `LatestCount` selected arbitrary ones of them.
- **Fix.** A shard also returns every record that ties with the last selected one. The caller already orders jobs by their own time, and applies the limit. No stored data changes, so clusters that were restored earlier are corrected too.
- **Test.** `TestLatestCountIncludesAllRecordsOfTheSameCreationTime`. On the executables, the list lacks none.
- **Cost.** A list can read up to one restored slice more for each spacecraft.
