# ledger-3: a dead station's spool hid the `delayed` event of later streams

**Found by** a model tester of recorded histories. A command that was saved after a dead station's pass missed its own pass at another station, without an event.

**Cause.** The estimator compared a stream's position with the bytes that the dead station may have transmitted. A newer stream that the scheduler put first counted as transmitted, and pushed an older one out of the presumption.

**Fix.** Only streams that were released before the end of an unheard pass are presumed, and the others do not count toward their position. [history-13](history-13.md) covers a released stream that was in no spool.

**Test.** `TestSpoolOfADeadStationDoesNotHideTheSlipOfALaterStream` (shard).

**Cost.** None known.
