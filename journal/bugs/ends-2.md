# ends-2: a cancellation during a conditional cut gives a false `reply_expired`

**Found by** a model tester of the ends of streams. The payload had the reply, and the event said that it had expired with nothing in doubt.

**Cause.** Any end of the conditional cut counted as its confirmation.

**Fix.** A cut of the whole stream before the report gives no such event. Any other `reply_expired` before the report counts the released bytes as in doubt.

**Test.** `TestReleasedDeviceReplyIsInDoubtUntilTheSpacecraftReports`.

**Cost.** None.
