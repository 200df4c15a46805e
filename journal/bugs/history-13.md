# history-13: no `delayed` event after a station's crash

Status: open for a station that never returns.

Found by a model tester of recorded histories. A stream that was estimated at 15 s arrived at 70 s.

**Cause.** The estimator presumed that a cut-off station had transmitted its spool, even once it had returned as a new process.

**Fix.** Such a return ends the presumption. An earlier change covers the first reported estimate.

**Test.** `TestStreamThatWasStagedAtACrashedStationIsReportedDelayed`.

**Cost.** A station that transmitted and then crashed causes a needless event.

**What remains.** Until the spacecraft is heard, a dead station and one that transmits without a backhaul give the ground the same input, so an event would be false for one of them.
Once it is heard, the next update of the estimates reports the streams that still wait. A short one has been delivered by then, and no report says in which pass.
