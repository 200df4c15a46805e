# standby-2: a false `delayed` event for a connection that writes in a later pass

**Found by** a model that tested the fix of [standby-1](standby-1.md).

**Symptom.** A connection's queued bytes arrived in their estimated pass. It stayed open, wrote again in the next pass, and got `delayed` 1 s later, although no byte had missed a pass.
The event is documented for an estimate that slips to a later pass.

**Cause.** A stream kept its `EstimatedPassEnd` after the estimated bytes had arrived, and `setEstimates` compared the estimate of later bytes with it.

**Fix.** An estimate is the baseline only while a byte from before the end of its pass is undelivered (`GetBaselinePassEnd`). Later bytes get a first estimate, like a new stream.

**Test.** `TestEstimateIsTheBaselineOnlyForBytesFromBeforeItsPassEnded` (shard). With separate processes, the connection above got the event before the fix, and none after it.

**Cost.** `SetEstimates` has this effect from revision 4.
