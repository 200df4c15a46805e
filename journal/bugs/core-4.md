# core-4: a stream that slips within 5 s of its save gets no `delayed` event

**Found by** a model tester of the core. The estimate moved by 90 minutes without an event.

**Cause.** The first baseline came from the 5 s timer, and not from the estimate that the client got.

**Fix.** The leader remembers the first estimate that it reported for a stream without a logged one. If the next update contradicts it, the command logs both.
Except for an upload in progress, the query also proposes that estimate before its barrier, so a new leader has it.

**Test.** `TestSlipFromTheFirstReportedEstimateIsLogged`, `TestReportedEstimateSurvivesAChangeOfLeader`.

**Cost.** None in formats. One more log entry for each such stream, before a commit that the query awaits anyway. The estimate of an upload in progress, which is not for all of its bytes, is only in the leader's memory for up to 5 s.
