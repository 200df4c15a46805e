# eighth-3: a command fails if the spacecraft is down at the AOS of an uplink-only pass (partly open)

**Found by** a model tester of the fix of [second-1](second-1.md).

**Symptom.** A spacecraft without a counter crashed before the pass and started in it. A command that was saved meanwhile ended `failed` with `spacecraft_state_lost`.

**Cause.** A late first lock did not set `isRestartSuspected`, so the release fell within the uncertainty of the new boot's start.

**Fix.** That of [eighth-2](eighth-2.md).

**Test.** `TestOverdueLockHoldsStreamsThatCanWaitForTheNextTwoWayPass`. With separate processes, the command runs once after a start 6 or 11 s after AOS.

**Cost.** Without a counter, any lock that is over 3 s late counts as an interruption: streams that can wait for the next two-way pass do so, and hold their customer's others ([orbit-2](orbit-2.md)).

## A start close to AOS

**Cause.** Its lock looks like that of a running spacecraft, so the release followed at once. The next handshake bounds the start only to within its own delay and 0.1 % of the uptime. A new leader released at once too.

**Fix.** Without a counter, streams that can wait for the next two-way pass wait for that uncertainty whenever a leader first sees an uplink-only lock (`link/bootstart.go`). That is 10 s before a gap of 150 minutes, and at most 4 % of the remaining pass.

**Test.** `TestReleaseInAnUplinkOnlyPassFollowsTheBoundOnAStartAtItsLock`, and `TestUplinkOnlyPassCarriesItsPlannedVolumeWithoutACounter` for the cost.
With separate processes, a start 0.5 s after AOS and a radio delay of 0.3 s, the command failed before the fix, and runs once after it.

**Cost.** That much airtime in each such pass, during which the customer's other live streams wait too.

**Open.** The wait is too short if the handshake takes over 1 s, if its pass is missed or not yet planned, if a modem reports lock before the spacecraft has started, or if the limit of 4 % applies.
No wait is long enough for every later handshake, except one until that handshake, which leaves the pass unused. `test/knownbugs/link/spacecraft_starts_at_aos.py` shows it with a pass of 12 s and a delay of 1.2 s.
