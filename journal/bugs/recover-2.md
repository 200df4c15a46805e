# recover-2: a wrong backward step and its correction expired bytes on board

**Found by** a model tester of recovery, with separate processes.

**Symptom.** A command with a lifetime of 30 minutes waited on board. The gateways restarted an hour behind, had a pass, and were corrected. It expired after 22 s. The fix of [time-2](time-2.md) had introduced this.

**Cause.** The ground reported the lowered deadline, and a spacecraft never raises one. Bytes that were first transmitted after the step carried it too.
In the other direction, the ground lowered the deadlines that a spacecraft had set, although they can be of the correct epoch.

**Fix.** That part is undone: no backward step lowers a deadline that crosses the link (`computePeerDeadline`, and `peerShift` in `shiftDeadlines`). The ground still cuts the stream at the corrected deadline, and the spacecraft obeys that.
Raising the deadline again would not do: the spacecraft can get the corrected time before the report.

**Test.** `TestBackwardStepLowersNoDeadlineOnBoard`, `TestBackwardStepLowersNoDeadlineFromTheSpacecraft`. On the executables the command is delivered.

**Cost.** After a true backward correction, the bytes of an earlier stream are late on board until the cut arrives, as before that fix. The stream is `unconfirmed` meanwhile.
