# leads-28: long replies evicted the job history

Found by a model tester of other testers' leads.

**Symptom.** With replies of 16 kB, 128 jobs were kept in place of about 3,000.

**Cause.** Replies counted towards the history's 2 MiB.

**Fix.** A reply above 128 bytes has a record of its own, with a separate limit. A job says when its reply was evicted.

**Test.** `TestLongReplyTakesNoSpaceFromTheJobHistory`.

**Cost.** Up to 4 MiB for each customer and spacecraft, and a stored field. A long command still counts towards the history.
