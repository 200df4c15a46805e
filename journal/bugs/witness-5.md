# witness-5: an expired command that was staged for a failed pass blocked a pass without a backhaul

Status: fixed later, by [order on board](../connection-order.md#order-on-board). The rest of this page describes the state before.

The reported case is fixed. Since [chains-3](chains-3.md), it remains if an unstaged stream with an earlier deadline lies between the two (`test/knownbugs/lost_predecessor_blocks_pass.py`).
After an uplink-only pass with 60 % loss, 1 of 10 commands also missed the next pass, which had no backhaul, in 1 of 5 runs. With 90 % loss the tester saw 11 of 13 miss it, also before this fix. The cause of those was not found.

Found by a model tester of recorded histories.

**Symptom.** The engineer's next command waited on board for the whole pass.

**Cause.** The fallback of [history-3](history-3.md) skips only predecessors of which nothing was released. This one was released for the failed pass, but not staged for the next, because it expired before that LOS.

**Fix.** The link, which knows each spool's LOS, gives a staged report a fallback past the predecessors whose connect deadline precedes it.

**Test.** `TestStagedOpeningSkipsReleasedPredecessorsThatExpireBeforeLOS` fails without the fix. On real processes the command arrives 1 s after the predecessor's deadline.

**Cost.** One more read of custody for each staged report with a predecessor. No format changes.
