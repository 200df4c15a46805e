# console-7: a reused contact ID gave an uplink-only pass's bytes to the later pass

- **Found by:** a model tester of the operator's tools. It is a remainder of plan-5.
- **Symptom:** `report usage` gave gs-2 the 200,000 bytes that gs-1 had carried.
- **Cause:** The spacecraft kept, and the ground matched, tallies by contact ID alone.
- **Fix:** A tally also has its permit's station tag and contact end. It counts toward the latest record of that ID and station that starts before that end.
  The station tag alone would have left the wrong pass and day after a rebooking at one station. An extension starts a further tally, so a record has a balance for each end.
  The fields are appended to the chunk, only under a permit with a station tag. A logged tally without them keeps its effect.
- **Test:** `TestTalliesTellApartTheBookingsOfOneContactID`, `TestTalliedBytesCountTowardTheirOwnBookingOfAContactID`.
  With separate processes, the uplink-only pass has the bytes after a rebooking at either station.
- **Cost:** About 11 bytes for each tally. It needs the spacecraft's upgrade.

**Second fix.** A contact that was cut short, and rebooked at the same station to start before its former end, shared one record with the later pass.
From command revision 5, a contact with another end gets a new record if it starts after the pass has ended, and that pass had lock or an outage. A record keeps its former ends, and a tally prefers the record that has had its end.
With separate processes, `report passes` now has the 200,000 bytes in the pass that carried them. `TestRebookingBeforeTheFormerEndTakesNoEarlierBytes` fails without the fix.

**Open** (the expected failure `console-7`). If the rebooking also keeps its former end, `report passes` has one row for both passes, with both locks.
The spacecraft has one tally for both, because a permit lacks the contact's start. Adding that changes the link protocol, and was not attempted.

**Closed** by [naming a booking by its start](../true-listings.md#a-contact-id-that-is-booked-again).
