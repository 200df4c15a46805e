# access-8: a restricted account's last push or pull lost to an earlier job

- **Found by:** a model tester.
- **Symptom:** A push that reverted a colleague's version created no job. A repeated pull returned a replaced file.
- **Cause:** That of [jobs-1](0.4-jobs-1.md), in `push` and in `pull`.
- **Fix:** The gateways decide for a push. A pull asks the manifest for the jobs since its request, which counts other accounts' jobs too.
- **Test:** `TestRestrictedRepeatFollowsAColleaguesChange`, `TestListingCountsAColleaguesJobsWithoutNamingThem`.
- **Cost:** A repeated pull also asks the payload again after a push of an enclosing directory that lacks its file.
