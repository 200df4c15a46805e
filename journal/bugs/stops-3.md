# stops-3: with a counter and a full disk, SIGTERM takes 4 s

Status: kept as a cost of the fix of [recheck-2](recheck-2.md). It breaks no promise.

**Found by** a model tester of c8048514, which caused it.

**Symptom.** The stop took 4.0 s, against 1.0 s with b2624549 (3 of 3 runs). Nothing was lost, and the exit code was 0.

**Cause.** `PrepareShutdown` always waits for the commit of its uptime, up to the timeout of 4 s.

**Attempt.** Skipping that commit in a process with a clock gave 1.0 s again (2 of 2 runs). It was not kept.
From reading: with a clock, the commit records the time of the stop. Without it, the next process starts from an older time, and can trickle an upload for longer after its deadline.

**Test.** `TestOrderlyStopWithACounterCommitsTheUptime` requires the commit, with and without a clock.

**Also seen.** With a counter and an fsync of 1.5 or 2.5 s, 19 of 20 datagrams that a payload sent 1 s before SIGTERM were lost without an event, as with b2624549 (one run of that at each delay).
All arrived with an fsync of 0.8 s, and with one of 1.5 s and a stop 12 s later (one run each). That is [stops-4](stops-4.md).
