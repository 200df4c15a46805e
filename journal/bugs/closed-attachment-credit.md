# closed-attachment-credit: closed attachments filled a queue with unused credit

**Found by** `TestPrintedReplyIsFreedOnlyNearTheStreamLimit` (cli), which got `queue_full` from a queue without a saved byte. It was a regression of lost-watch-credit, and never released.

**Cause.** A handle that closes cancels its watch, and the leader cannot tell that from the loss of its gateway. So each stream that was left open without a TCP connection kept its credit for 2 minutes.

**Fix.** A handle that closes with unused credit calls `return_credit`. The leader frees the credit unless the stream has a TCP connection, or another handle has watched it and may hold the same window.

**Test.** That test, and `TestClosedAttachmentReturnsOnlyItsOwnCredit` (shard).

**Cost.** One more call for such a handle. Credit that several handles have seen, or whose handle closed with a write in flight, still stays charged for 2 minutes.
