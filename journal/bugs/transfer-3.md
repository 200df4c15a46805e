# transfer-3: a repeated pull gave no file if the payload had lost it

Found by a model tester of file transfers.

**Cause.** The earlier reply was stored only if its revalidation succeeded.

**Fix.** It is stored, with the time of its request, if the payload reports an error, the request expires, or, unless a job may have changed the path, the request has not reached the payload after 10 s. The pull's record keeps that reply through further interruptions.

**Test.** `TestRepeatedPullStoresTheReplyOfARemovedFile`, `TestRepeatedPullDoesNotWaitForASpacecraftThatIsDown`, `TestEarlierReplyOutlastsAnInterruptedRevalidation`.

**Cost.** The content can predate a deletion, or, behind an uplink backlog of over 10 s, a change by the payload. The command says so.
