# recover-7: a correction after the upgrade does not move a deadline that 73b1aa6 set

**Found by** a model tester of recovery, with separate processes.

Status: open.

**Symptom.** With clocks an hour ahead, 73b1aa6 saved a command with a lifetime of 30 s. After the upgrade and the documented correction, it ran over 30 s later.

**Cause.** That release stored neither an epoch nor its cluster time, so the step at the upgrade is unknown, and all of a later backward step is taken to cancel it ([recover-1](recover-1.md)).

**Why it stays.** The error may have begun when the gateways restarted for the upgrade. Moving the deadlines would then expire saved bytes early.
A stream's `ActiveAt` would bound that step, and reduce the error to the stream's age at the upgrade, unless that release had stepped too. It was not tried.

**Test.** The expected failure `recover-7`.
