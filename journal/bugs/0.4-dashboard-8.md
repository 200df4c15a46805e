# dashboard-8: a cut-off recorder's figures had no age

Found by a model tester.

**Symptom.** It showed 448 KiB while it held 109 MiB.

**Cause.** The page ignored `reported_at`.

**Fix.** The table has the report's age, and shows "unknown" without a report.

**Test.** `TestRecorderThatIsCutOffHasTheAgeOfItsFigures`, in Chromium.
