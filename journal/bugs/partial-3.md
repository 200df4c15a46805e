# partial-3: `file list` makes one request for each queued job

Found by a model tester of interrupted file transfers. It is a regression of [the warning about unconfirmed jobs](listing-of-unconfirmed-job.md).

**Symptom.** With 600 queued deletions, `file list` took 0.85 s, against 0.03 s for a directory that none of them touched.

**Cause.** `GetManifest` called `GetProgress`, and so `GetStream`, in sequence for each running job that overlapped the path.

**Fix.** It lists the customer's unconfirmed streams on that spacecraft once, and only if such a job exists.

**Test.** `TestManifestQueriesStreamsOnce`. On real processes, the listing took 0.03 s (the best of three, like the times above). The warning still appeared for an unconfirmed push, and ended with the next pass.

**Cost.** The list scans the spacecraft's unfinished streams. If it reaches its limit of 1,000, the jobs are still queried in sequence, up to the first that is in doubt.
An error of a query still fails the listing, which could otherwise lack its warning.
No answer is wrong, so the remainder is only a time, and has no expected failure.
