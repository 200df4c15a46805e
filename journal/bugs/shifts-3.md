# shifts-3: a forward correction expires a reply that the gateways hold

Status: fixed.

**Found by** a model tester of clock corrections, with separate processes. 733a6d77 fails too.

**Symptom.** A cluster that was an hour behind was corrected. In the next pass an unread reply on an open connection expired, 13 s into a lifetime of 1,800 s.

**Cause.** The spacecraft repeated its deadline of the earlier epoch, and the ground took the lower value.

**Fix.** After a forward step, the ground ignores marks for the bytes that it held then (`Inbound.ForwardStepOffset`), until a backward step.

**Test.** `TestRepeatedMarkDoesNotUndoForwardStep`. On the executables, the reply is read.

**Cost.** One additive field in the snapshot.

## A second case

A reply that was saved under a wrong backward step, on a stream from before that step, still expired at the correction, because its mark did not name its epoch.
Marks are now in [link time](../link-time.md), which neither step changes. `TestOpenStreamKeepsTheLifetimesOfBytesSavedAfterABackwardStep` shows it, and on the executables the reply is read.

By reading, bytes that [recover-3](recover-3.md) expires on board still take their stream's unread bytes on the ground with them.
