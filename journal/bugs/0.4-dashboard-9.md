# dashboard-9: a search of Events did not name its range

Found by a model tester.

**Symptom.** An event older than the latest 1,000 gave "No row matches."

**Cause.** The search covers only the loaded rows, and nothing said so.

**Fix.** The title and the message give their number.

**Test.** `TestEventsNameTheirRangeAndNoPortZero`, in Chromium.
