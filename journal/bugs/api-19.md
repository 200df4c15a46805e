# api-19: `send` reported 0 saved bytes after an outage

**Found by** a model tester of the API. The payload had the first 14 bytes, and nothing said that the outcome was unknown.

**Cause.** If the abort failed too, `Send` returned the stream as it was opened.

**Fix.** The result has the saved count, and a failed abort gives `outcome_unknown`.

**Test.** `TestOutageReportsTheSavedBytesOfAnIdleUpload` (client).

**Cost.** None.
