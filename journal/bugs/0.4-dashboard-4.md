# dashboard-4: a failed job showed another target's message

Found by a model tester.

**Symptom.** A run that exited 3 on one target showed "exit code 0".

**Cause.** The list took the first target with any message.

**Fix.** It takes that of a failed target first.

**Test.** `TestJobsShowTheFailureAndKeepTheSearchField`, in Chromium.
