# eighth-3: a command fails if the spacecraft is down at the AOS of an uplink-only pass (partly open)

**Found by** a model tester of the fix of [second-1](second-1.md).

**Symptom.** A spacecraft without a counter crashed before the pass and started in it. A command that was saved meanwhile ended `failed` with `spacecraft_state_lost`.

**Cause.** A late first lock did not set `isRestartSuspected`, so the release fell within the uncertainty of the new boot's start.

**Fix.** That of [eighth-2](eighth-2.md).

**Test.** `TestOverdueLockHoldsStreamsThatCanWaitForTheNextTwoWayPass`. With separate processes, the command runs once after a start 6 or 11 s after AOS.

**Cost.** Without a counter, any lock that is over 3 s late counts as an interruption: streams that can wait for the next two-way pass do so, and hold their customer's others ([orbit-2](orbit-2.md)).

**Open.** The fix fails for a start close to AOS, whose lock looks like that of a running spacecraft: `test/knownbugs/link/spacecraft_starts_at_aos.py`.
From reading, a leader that takes over just after the lock has returned also releases at once.
