# eighth-2: a new leader released a command to a spacecraft that had just restarted

**Found by** a model tester of the fix of [kernel-1](kernel-1.md), which caused it.

**Symptom.** A spacecraft without a counter was down in an uplink-only pass, and the leader changed. A command that was saved meanwhile ended `failed` with `spacecraft_state_lost`.

**Cause.** Only the leader that saw the lock end set `isRestartSuspected`.

**Fix.** Any leader sets it if a connected station has no lock over 3 s after the AOS of an uplink-only pass (`Contact.IsLockExpected`), and the spacecraft has no counter.

**Test.** `TestOverdueLockHoldsStreamsThatCanWaitForTheNextTwoWayPass`. With separate processes, the command runs once.

**Cost.** See [eighth-3](eighth-3.md), which also has the cases that remain open.
