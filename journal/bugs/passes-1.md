# passes-1: after a correction of cluster time, a command runs twice

Status: open where no step is seen. A connect lock keeps its wrong time if every gateway rebooted, and neither the shard nor a running station then saw a step. The expected failure `passes-1` shows it: with clocks 40 s ahead and an outage of 45 s, a command ran twice. Deadlines kept theirs too, which is [time-2](time-2.md).

**Found by** a model tester of the link. A spacecraft on an empty or old disk got a command again that it had run before the step back.

**Cause.** A release later than a boot's start proves that no earlier boot had the stream, and so does a connect lock that ends after that start. The release's or the lock's time was from before the step, and the start from after it. A recovery override used a stream's opening time in the same way.

**First fix.** A shard kept the highest time of its commands, and forgot all release times at a command over 1 s earlier. It saw no step if it had been idle for as long as the clocks' error: with an error of 25 s and gateways stopped for 30 s, a command still ran twice.

**Fix.** Cluster time has an epoch, named by the time at which the gateways took it from their wall clocks. A gateway that takes its peers' time, or resumes its own, keeps it. A leader commits a new epoch before it serves, and with its next command if it changes later. The shard then forgets release and opening times as evidence, and takes the current time as the bound on the last boot's start. If a gateway's resumed time or the shard's own commands prove a step, it also distrusts the timed locks of streams that are already released. The lock of an orderly shutdown has no time, and stays valid. An order of log positions cannot replace the times, since the ground does not see a restart in a gap.

**Failed attempt.** Distrusting locks in every new epoch closes the last case, but fails a stream when a power loss of all gateways, with correct clocks, meets a crash of a spacecraft without a counter. Simulator seed 1000007310081 showed that. The gateways cannot tell the two apart: a longer outage with a correction gives the same readings as a shorter one without.

**Test.** `TestReleaseInAnEarlierClockEpochMayHaveReachedAnyBoot`, `TestLockOfAnEarlierClockEpochProvesNothing`, `TestOverrideIgnoresTheOpeningTimeOfAnEarlierClockEpoch`, `TestLeaderCommitsEachNewClockEpoch`, `TestReleaseBeforeAStepBackMayHaveReachedAnyBoot`. With separate processes, the case above now ends `failed` after one run.

**Cost.** A reboot of all control gateways starts an epoch even if their clocks are right, unless the stations confirm the time. A stream that was released before it then fails in doubt if only its release time showed that no earlier boot had it ([recheck-1](recheck-1.md)). One command for each shard and epoch, and four stored fields.

**Second fix.** After a reboot the gateways already probe the stations. One whose clock is over 1 s ahead of the new time now proves a step too (`TestStationThatIsAheadProvesACorrectionAtAReboot`).
With `--running-station`, the script's command ran twice before, and now runs once and ends `failed`. A station with a wrong clock can so fail a locked stream in doubt, but cannot repeat one.

Gateways without their `time` files probe no station, so with `--lost-time-file` the command still runs twice.
It also does, as on b2624549, if all gateways were frozen for 30 s and their clocks remain behind during an uplink-only pass: no step is visible.

**Other comparisons**, by reading:

| Stored time | After a step back |
|---|---|
| Job versions, listings | Fixed: [time-1](time-1.md) |
| WireGuard stamps | Fixed: [passes-4](passes-4.md) |
| Permits | An ended one stays ended ([link-6](link-6.md)); a new one is refused until the spacecraft has the time ([time-3](time-3.md)) |
| Deadlines, tokens, invitations, idle timeouts, retention of history and idempotency keys | Late, never early: time-2 |
| Lease certificates | One from the future is renewed, and no start date is checked |
| Device claims, refused changes | A time in the future is ignored |
| Link initiations, link keys, routes | Ordered within one fence, by serial numbers, and within one process |
| A contact that occurs twice | It carried both times, in three runs |
| Epochs of overrides and restores | Above every one that the disks or the deployment directory still hold. One made under the wrong time and then lost could be higher than the next; not tried |
