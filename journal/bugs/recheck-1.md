# recheck-1: a reboot of all gateways fails a command that no spacecraft process has seen

Status: open. It is the cost of the fix of [passes-1](passes-1.md), whose bug ran a command twice, and so was worse.

**Found by** a model tester of that fix, and by the simulator ([simulator-4](simulator-4.md)).

**Symptom.** A spacecraft without a counter crashes and restarts. A command is then released in a fade or an uplink-only pass, before the ground has heard the new boot. All gateways reboot, with correct clocks. The command ends `failed` with `spacecraft_state_lost`.

**Cause.** Only its release time showed that the earlier boot never had the command, and a shard forgets release times in each new epoch of cluster time.

**Why it stays.** The gateways and the spacecraft end in the same state after both of these histories:

| | Correct clocks | Clocks 25 s ahead, and corrected at the reboot |
|---|---|---|
| Spacecraft restart | At 95 s | At 95 s, on a copy of its disk from before the command |
| Release | At 100 s, stored as 100 s. Nobody hears it | At 75 s, stored as 100 s. The earlier boot runs it, and its report is lost |
| Gateways stop | At 110 s, stored as 110 s | At 85 s, stored as 110 s |
| Gateways return | At 140 s | At 140 s |

A reboot resets the monotonic clock, so nothing on a gateway measures the downtime. The first history needs a delivery, and the second forbids one.
A station that ran throughout could tell them apart by its monotonic clock. That needs a new exchange before any shard serves, and was not tried.

**Failed attempt.** Release times were kept unless a step was proven. With separate processes, the command above was then delivered. With clocks 25 s ahead, an empty spacecraft disk and a reboot of 30 s, a command ran twice. Without the change it runs once.

**Test.** `test/knownbugs/passes/reboot_fails_saved_stream.py` shows the bug, and `TestReleaseInAnEarlierClockEpochMayHaveReachedAnyBoot` guards the second history.
