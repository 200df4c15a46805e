# shifts-3: a forward correction expires a reply that the gateways hold

Status: the case `forward` is fixed. Those under "What remains" are open.

**Found by** a model tester of clock corrections, with separate processes. 733a6d77 fails too.

**Symptom.** A cluster that was an hour behind was corrected. In the next pass an unread reply on an open connection expired, 13 s into a lifetime of 1,800 s.

**Cause.** The spacecraft repeated its deadline of the earlier epoch, and the ground took the lower value.

**Fix.** After a forward step, the ground ignores marks for the bytes that it held then (`Inbound.ForwardStepOffset`), until a backward step.

**Test.** `TestRepeatedMarkDoesNotUndoForwardStep`. On the executables, `correction_expires_reply.py forward` reads the reply.

**Cost.** One additive field in the snapshot.

## What remains

- A reply that is saved under a wrong backward step, on a stream from before that step, expires at the correction. The expected failure `shifts-3` shows it. `peerShift` is 0 for a step that undoes another, which is right only for marks of the first epoch.
- By reading, a mark of the earlier epoch for bytes that were still on board also expires the stream's bytes on the ground ([recover-3](recover-3.md)).

Neither was attempted. A mark does not name its epoch, and moving all marks would extend the lifetimes of correct ones.
