# runbook-5: booking the remainder of a live pass gave a yield of 486 %

**Found by** a model tester of the operator's tools.

**Symptom.** After `plan apply --merge` had booked the last 6 s of a pass at a lower rate, its report had 3,641,344 bytes of 750,000 planned.

**Cause.** The record took the new contact, but kept its traffic and locks.

**Fix.** From command revision 5, a record that has had lock or an outage keeps its start and its elapsed rates for reports. With separate processes, the yield is now 97 %.

**Rejected attempt.** Merging those into the record's own contact gave the same report, but estimates read that contact, and would take a pass that became uplink-only for a two-way one.

**Test.** `TestReplannedPassKeepsItsElapsedVolume`.

**Cost.** A second contact in the record of such a pass. A correction of rates that have already elapsed no longer changes the report.
