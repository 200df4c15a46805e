# history-13: no `delayed` event after a station's crash

Found by a model tester of recorded histories. A stream that was estimated at 15 s arrived at 70 s.

**Cause.** The estimator presumed that a cut-off station had transmitted its spool, even once it had returned as a new process. If it never returned, a short stream arrived in the next pass before the next update of the estimates.

**Fix.** Such a return ends the presumption. An earlier change covers the first reported estimate.
The spacecraft's tallies say how many bytes each contact carried. If a report confirms more of a stream than the passes up to its estimate can have carried, and a later pass has carried some, the event is logged with that report.

**Tests.** `TestStreamThatWasStagedAtACrashedStationIsReportedDelayed` (shard), `TestArrivalInALaterPassIsReportedDelayed` (custody).

**Cost.** A station that transmitted and then crashed causes a needless event. Without a restart the event comes only in the later pass: until then, a dead station and one that transmits without a backhaul give the ground the same input.
Tallies are by customer, so the proof can fail if the unheard pass carried other bytes of that customer, or if the spacecraft has restarted since.
