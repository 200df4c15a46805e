# ends-3: a device's released reply has no event at its deadline

**Found by** a model tester of the ends of streams. The event came a gap late. This was a regression of the fix of record-7.

**Cause.** The conditional cut of a reply changes no state, so it added no event.

**Fix.** It adds `unconfirmed`, with the counts of the reply.

**Test.** `TestReleasedDeviceReplyIsInDoubtUntilTheSpacecraftReports`. record-7's test now also expects that event.

**Cost.** A reply that did arrive in time has that event too, and no later one.
