# No pass refilled the trickle

This page describes release 0.3. [A later decision](../stream-ends-and-stalls.md) closes what it leaves open.

Status: open for an upload of which under about 30 kB is on board, such as one that waits behind others. Its held bytes last for one gap, and a pass that is missed refills nothing.

- **Found by:** a model tester of gaps of real length.
- **Symptom:** A PUT that waited through two gaps was timed out with 4,096 bytes delivered.
- **Cause:** The 512 held bytes last for one gap, and nothing sent more while older uploads took the passes.
- **Fix:** Each contact's spool starts each stream that is on board with a refill, as in edge-15. A refill is never bulk, and is scheduled again if its bytes turn out to be on board.
- **Test:** `TestQueuedUploadIsRefilledForEachBacklogAndPass`, `TestBulkUploadIsRefilledInAPassThatNormalTrafficFills`.
- **Cost:** One segment for each waiting, connected stream and pass.

## A missed pass

**Cause.** The spacecraft held 512 bytes, however many it had. No outage matters beyond the stream's lifetime, so 12,960 bytes cover the default of 72 hours.

**Fix.** It holds a 32nd of the received bytes, at least 512, and at most enough for the lifetime or 72 hours (`custody.ComputeHoldBackBytes`).

**Test.** `TestHeldBytesOutlastMissedPasses`. In the [nginx runs](history-20.md#unplanned-los), with a planned LOS and a gap of 850 trickle intervals, 20 of 20 PUTs failed before, and 8 after. Those had started at most 1.5 s before LOS.

**Cost.** Up to 3 % of a paused upload, and at most 13 kB, reaches the server a pass later. A full disk on board lets a stream hold that much before it is paused.

**Rejected.** Always holding 12,960 bytes would take over a third of a 30 s pass at 9.6 kbit/s. A refill of that size would let 1,000 waiting uploads take 13 MB of each pass ahead of older ones. A longer interval would exceed servers' timeouts.
