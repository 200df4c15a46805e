# runbook-4: the dashboard's link to a pass opened another booking

**Found by** a model tester of the operator's tools. It was a regression from keeping a report for each booking.

**Symptom.** After a live contact moved to another station with its ID, its link opened the completed report of the first station.

**Cause.** The page showed the first report with that contact ID.

**Fix.** A link also names the station and the start. Without a match for the start, the page shows that station's pass in progress, or else the last booking.

**Test.** `TestPassLinkOpensItsOwnBooking`.

**Cost.** Longer URLs. Earlier ones still open.
