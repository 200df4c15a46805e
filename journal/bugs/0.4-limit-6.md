# limit-6: a run that was never transmitted ended `command_failed`

- **Found by:** a model reviewer of the limits.
- **Symptom:** It was retried after 1,000 later runs.
- **Cause:** The agent doubted every run below its kept receipts.
- **Fix:** It doubts only a repeat, and keeps an empty file for each evicted run until its deadline.
- **Test:** `TestLinuxFirstAttemptStartsAfterAnyNumberOfLaterRuns`.
- **Cost:** One inode for each such run.
