# witness-5: an expired command that was staged for a failed pass blocked a pass without a backhaul

Status: fixed.

Found by a model tester of recorded histories. The engineer's next command waited on board for the whole pass.

**Cause.** The fallback of [history-3](history-3.md) skips only predecessors of which nothing was released. This one was released for the failed pass, but not staged for the next, because it expired before that LOS.

**Fix.** The link, which knows each spool's LOS, gives a staged report a fallback past the predecessors whose connect deadline precedes it.

**Test.** `TestStagedOpeningSkipsReleasedPredecessorsThatExpireBeforeLOS` fails without the fix. On real processes the command arrives 1 s after the predecessor's deadline.

**Cost.** One more read of custody for each staged report with a predecessor. No format changes.
