# transfer-3: a repeated pull gave no file if the payload had lost it

Found by a model tester of file transfers.

**Cause.** The earlier reply was stored only if its revalidation succeeded.

**Fix.** It is stored, with the time of its request, if the payload reports an error, or, unless a job may have changed the path, the request has not reached a silent spacecraft after 10 s (see jobs-6). The pull's record keeps that reply through further interruptions.

**Test.** `TestRepeatedPullStoresTheReplyOfARemovedFile`, `TestRepeatedPullDoesNotWaitForASpacecraftThatIsDown`, `TestEarlierReplyOutlastsAnInterruptedRevalidation`.

**Cost.** The content can predate a deletion. The command used to say so and exit 0, which a script took for current content. It now exits 1 (`ErrUnconfirmedReply`).
Collecting the reply in a gap asks for no confirmation, and exits 0 with the time of the request.
