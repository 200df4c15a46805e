# shifts-4: a command saved after a backward correction ran after its lifetime

**Found by** a model tester of clock corrections, with separate processes.

**Symptom.** A stream stayed open while clocks that were an hour ahead were corrected. A command written to it afterwards, with a lifetime of 20 s, ran after 25 s. The fix of [recover-2](recover-2.md) had introduced this.

**Cause.** `computePeerDeadline` added the stream's reduction to the deadlines of bytes that no step had moved.

**Fix.** A stream records its saved offset at a backward step. Once all bytes before it are delivered, later ones cross the link with their own deadlines (`getDeadlineReduction`).

**Test.** `TestBytesSavedAfterBackwardStepHaveExactDeadlineOnBoard`. On the executables the command no longer runs (2 of 2), and that of recover-2 is still delivered.

**Cost.** One additive field in the snapshot. Those later bytes then expired early on board if the step was wrong and was undone: with separate processes, a byte with a lifetime of 1,800 s had expired about 70 s after it was saved. With [link time](../link-time.md) it is delivered.

**What remains** of a step that link time does not hide. A mark covers all earlier bytes. So later bytes that reach the spacecraft before the ground knows the earlier ones to be delivered are still late there, until the cut arrives ([time-2](time-2.md)).
