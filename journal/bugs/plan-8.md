# plan-8: `plan generate --previous` exceeds the daily maximum, and drops bookings

**Found by** a model tester of the plan and estimates. It gave 15 passes in a day, dropped bookings with unchanged inputs, and passed `--strict` with a gap of 4 hours.

**Cause.** Copied contacts were not counted, took antennas before the others, and did not end the last gap. Contacts without a site could be removed as excess.

**Fix.** All previous contacts get antennas in one pass by start. Copied ones count, and those without a site are never removed. The last gap ends at a copied contact within `--max-gap` of the window; a gap to a later one is left to the next window, or `--strict` would fail for any booking days ahead.

**Test.** `TestShorterWindowKeepsEveryPreviousContact`, `TestContactAcrossTheWindowsEndCountsTowardTheMaximum`, `TestContactsWithoutASiteAreNeverDropped`, `TestGapToACopiedContactIsReported`.

**Cost.** None.
