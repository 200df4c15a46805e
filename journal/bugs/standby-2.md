# standby-2: a false `delayed` event for a connection that writes in a later pass

**Found by** a model that tested the fix of [standby-1](standby-1.md).

**Symptom.** A connection's queued bytes arrived in their estimated pass. It stayed open, wrote again in the next pass, and got `delayed` 1 s later, although no byte had missed a pass.
The event is documented for an estimate that slips to a later pass.

**Cause.** By the code, a stream keeps its `EstimatedPassEnd` after the estimated bytes have arrived, and `setEstimates` compares the estimate of later bytes with it.
Only the paths for a wait on board and for a late arrival check that the bytes were saved before that pass ended.

**Still open.** No fix was attempted. The same check in `setEstimates` would change the effect of a logged command, and so needs a new revision.

**Test.** The expected failure `test/knownbugs/link/false_delayed_events.py later-write`. A new connection that makes the same writes gets no event.
