# dashboard-6: the search field of Jobs lost the focus

Found by a model tester.

**Symptom.** Clearing it hid it for a moment, and a search without a match said "No jobs yet."

**Cause.** The table took the API's answer to a search for all rows.

**Fix.** It keeps a field that has the focus, and knows whether its rows answer a search.

**Test.** `TestJobsShowTheFailureAndKeepTheSearchField`, in Chromium.
