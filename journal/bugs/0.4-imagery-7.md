# imagery-7: a file's first parts expired, and the agent deleted it

Found by a model tester.

**Symptom.** A payload without a real-time clock was off for 31 days, sent the remaining parts, and deleted the file. After 6 days off, the complete file lasted only 24.

**Cause.** The agent judged its record's age by its own clock, and each part expired 30 days after its own arrival.

**Fix.** The [query](../transfer-queries.md) replaces that age. When the ground answers that a file is whole, the new command `RenewInbox` starts the retention of its older parts again.

**Test.** `TestPartsInTheInboxAreSavedAndRenewed`, `TestQueryIsAnsweredOnceItsPartsAreRenewed`, `TestOnlyTheMissingPartIsSentAgain`.

**Cost.** A gateway of 0.4 cannot apply that command, so agents are upgraded after the gateways.
