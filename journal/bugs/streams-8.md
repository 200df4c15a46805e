# streams-8: an upload over two uplink-only passes got a false `delayed` event

**Found by** a model tester of streams.

**Symptom.** It was estimated for 30 s and arrived at 28 s. An event at 6 s named 3,001 s.

**Cause.** Nothing confirms such a pass, so the remaining volume fell while the pending bytes did not. The fix of [fourth-2](fourth-2.md) covered only streams that the passes so far could complete.

**Fix.** Logged and reported estimates of a stream omit what the scheduler has sent in the planned volume during lock, since the last downlink (`shard/onewayprogress.go`).
In the first 5 s of the next downlink no estimate is logged, because the reports on those bytes are still arriving.

**Test.** `TestEstimateCountsWhatAnUplinkOnlyPassHasCarried` (shard). With separate processes, the upload above arrives at 28 s without an event.

**Cost.** Bytes that are lost despite lock make the estimate early until the next report. A queue's `estimated_drain` and the passes' free volume still count every unconfirmed byte, as admission does.
