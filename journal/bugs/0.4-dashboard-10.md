# dashboard-10: three labels were false

Found by a model tester.

**Symptom.** "Next pass" showed the current one, a paused rollout read "paused max_failures is 0", and an event had the target ":0".

**Cause.** Each printed a value that did not apply.

**Fix.** The column is "Current or next pass", the limit of failures has its own line, and port 0 is omitted.

**Test.** `TestJobsShowTheFailureAndKeepTheSearchField`, `TestEventsNameTheirRangeAndNoPortZero`, in Chromium.
