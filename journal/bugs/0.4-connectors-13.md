# connectors-13: a webhook endpoint that hung was retried every 75 s

Found by a model tester.

**Symptom.** The manual promises a retry at least every minute.

**Cause.** The delay counted from the end of an attempt, which can take 15 s.

**Fix.** It counts from the attempt's start.

**Test.** `TestRetryDelayCountsFromTheStartOfTheAttempt`.
