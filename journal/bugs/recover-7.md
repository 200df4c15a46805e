# recover-7: a correction after the upgrade does not move a deadline that 73b1aa6 set

**Found by** a model tester of recovery, with separate processes.

Status: reduced for streams, and open.

**Symptom.** With clocks an hour ahead, 73b1aa6 saved a command with a lifetime of 30 s. After the upgrade and the documented correction, it ran over 30 s later.

**Cause.** That release stored neither an epoch nor its cluster time, so the step at the upgrade is unknown, and all of a later backward step is taken to cancel it ([recover-1](recover-1.md)).

**Fix.** The earliest time that a stream has stored bounds the sum of all steps since then (`limitFirstStep`). On the executables, the command of the symptom now expires.

**What remains.** A stream is late by its age at the upgrade, and at most by the correction. The error may have begun when the gateways restarted for the upgrade, and moving the deadline further would then expire saved bytes early.
A datagram stores no such time, and is late by the whole correction. So are bytes on board, until the ground's cut arrives.

**Test.** `TestCorrectionMovesADeadlineFromBeforeTheFirstEpoch`, and the expected failure `recover-7`, whose command is 15 s old at the upgrade. With `--late-pass` it failed before, and passes now.
