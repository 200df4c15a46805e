# history-13: no `delayed` event after a station's crash

Found by a model tester of recorded histories. A stream that was estimated at 15 s arrived at 70 s.

**Cause.** The estimator presumed that a cut-off station had transmitted its spool, even once it had returned as a new process.

**Fix.** Such a return ends the presumption. An earlier change covers the first reported estimate.

**Test.** `TestStreamThatWasStagedAtACrashedStationIsReportedDelayed`.

**Cost.** A station that transmitted and then crashed causes a needless event. One that never returns cannot be told from one without a backhaul, and causes none.
