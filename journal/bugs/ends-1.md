# ends-1: a device's released reply on a payload's stream is never in doubt

**Found by** a model tester of the ends of streams. After `stream cancel` the stream had 0 bytes delivered and 0 in doubt, and the payload then got them.

**Cause.** Only the state `unconfirmed` counted released bytes, and the state of a payload's stream describes its other direction.

**Fix.** From command revision 3, the released bytes of a reply that is cut are in doubt until the spacecraft reports its stop. `device revoke` lists such streams.

**Test.** `TestReleasedDeviceReplyIsInDoubtUntilTheSpacecraftReports`, `TestRevocationListsRepliesInDoubt`.

**Cost.** None.
