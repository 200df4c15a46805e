# dashboard-5: without a quorum, the pages showed live links and a false cause

Found by a model tester.

**Symptom.** An engineer read "no gateway answers", and an operator saw live links.

**Cause.** A gateway without a quorum still knows the stations' locks, and cannot check an engineer's token.

**Fix.** Links are unknown while a group has no leader, and the text names the quorum.

**Test.** `TestLinksAreUnknownWithoutAQuorum`, in Chromium.
