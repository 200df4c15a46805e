# access-6: `file list` gave a restricted account the wrong later jobs

- **Found by:** a model tester.
- **Symptom:** It named colleagues' jobs, and missed the deletion of a parent directory.
- **Cause:** The selection read only the job's own path, and not its owner.
- **Fix:** Jobs above a granted path count too. Other accounts' jobs are counted, and not named.
- **Test:** `TestListingCountsAColleaguesJobsWithoutNamingThem`.
