# A counter that is rolled back with the disk runs a command twice

Status: open. If both are restored, the spacecraft and the ground are in exactly the state of a crash before the command ran in the gap, after which it must run.

A model tester of the known bugs reproduced it by restoring both.

**Cause.** The counter is the only evidence of a rollback.

**Fix.** None. The only safe rule is to connect nothing in a gap after any restart, and to fail every such stream, which is the behaviour without a counter.

**Test.** None.

**Cost.** None.
