# access-7: `job list` omitted jobs and targets

- **Found by:** a model tester.
- **Symptom:** With two payloads on a spacecraft, it gave half of its limit.
- **Cause:** The shards counted transfers, and not jobs.
- **Fix:** They count jobs, and return all transfers of each.
- **Test:** `TestListingEqualsAFilterOfAllJobs`.
