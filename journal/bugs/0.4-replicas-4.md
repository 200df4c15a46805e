# A rebuild stopped while its source's reads hung

Found by a model tester.

- **Symptom.** A new replica had 25 of 150 MiB after 100 s, although two healthy members had all.
- **Cause.** The source answered each repeated request with "in progress".
- **Fix.** A source whose reads have stalled for 2 s stays silent, so the request goes to the next member. Blob reads skip a stale local replica, as stream reads do.
- **Test.** `TestBackfillLeavesASourceWhoseReadsHang`.
- **Cost.** None.
