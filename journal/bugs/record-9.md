# A command that followed a resumed push could never be retried

- **Found by:** a model tester of client records.
- **Symptom:** `stream retry` said to retry the push's stream first, which is impossible. By the code, `stream cancel --state failed` also discarded the body of a pending push.
- **Cause:** A dependency followed only retries, not a job's later streams.
- **Fix:** The API counts the dependency as met once that job has reached the agent. A filtered cancellation skips a job's stream that has an outcome.
- **Test:** `TestCommandAfterAResumedPushCanBeRetried`, `TestFilteredCancellationKeepsTheFailedStreamOfAJob`.
- **Cost:** One more read for each retry.
