# jobs-1: a restricted account's push reported `installed`, and sent nothing

- **Found by:** a model tester.
- **Symptom:** Its repeat continued its first job, although a colleague had replaced the file since.
- **Cause:** The client searched for later jobs in a listing that grants had filtered.
- **Fix:** The gateways decide, from all accounts' jobs. See [Job attempts](../job-attempts.md).
- **Test:** `TestRestrictedRepeatFollowsAColleaguesChange`, `TestOverlappingJobsOfSeveralAccountsFollowTheModel`.
- **Cost:** A new `push` needs gateways of 0.5.
