# agents-11: a second `stream retry ID` sent nothing, and exited 0

Found by a model tester of file agents and clients.

**Cause.** A repeated retry returns the first one, so that it never sends twice. The command did not check that stream's outcome.

**Fix.** It fails if that stream was cut, and names the ID to retry. It does not follow the chain itself, because a repeat after a lost answer would then send again.

**Test.** `TestSecondRetryReportsThatTheFirstHasFailed`.

**Cost.** None.
