# recheck-1: a reboot of all gateways fails a command that no spacecraft process has seen

Status: fixed if a majority of the stations keeps running and answers. Otherwise open. It is the cost of the fix of [passes-1](passes-1.md), whose bug ran a command twice, and so was worse.

**Found by** a model tester of that fix, and by the simulator ([simulator-4](simulator-4.md)).

**Symptom.** A spacecraft without a counter crashes and restarts. A command is then released in a fade or an uplink-only pass, before the ground has heard the new boot. All gateways reboot, with correct clocks. The command ends `failed` with `spacecraft_state_lost`.

**Cause.** Only its release time showed that the earlier boot never had the command, and a shard forgets release times in each new epoch of cluster time.

**Fix.** A rebooted gateway probes the stations, whose cluster time ran on. It keeps its stored epoch if a majority of them has that epoch within 100 ms of the wall clocks' time, and none that it has heard differs (`clock/stations.go`).
The shards then forget nothing. A station never supplies the time, and the messages are unchanged.

With separate processes, the script's three variants with `--running-station` failed the command before, and deliver it now.
With clocks 25 s ahead, an empty spacecraft disk and a reboot of 30 s, the command still runs once. The simulator's gateways now keep their clock state, and 300 new seeds passed.

**Cost.** Without a majority of stations, gateways start later after a reboot of all: they were healthy after 5.2 s with one of three stations running, and after 0.3 s with two.
A majority of stations that lie could hide a correction at a reboot, which matters only if a spacecraft's disk is also rolled back.

**Why the rest stays.** The gateways and the spacecraft end in the same state after both of these histories:

| | Correct clocks | Clocks 25 s ahead, and corrected at the reboot |
|---|---|---|
| Spacecraft restart | At 95 s | At 95 s, on a copy of its disk from before the command |
| Release | At 100 s, stored as 100 s. Nobody hears it | At 75 s, stored as 100 s. The earlier boot runs it, and its report is lost |
| Gateways stop | At 110 s, stored as 110 s | At 85 s, stored as 110 s |
| Gateways return | At 140 s | At 140 s |

A reboot resets the monotonic clock, so nothing on a gateway measures the downtime. The first history needs a delivery, and the second forbids one.
Only a clock that ran throughout tells them apart.

**Failed attempt.** Release times were kept unless a step was proven. With separate processes, the command above was then delivered. With clocks 25 s ahead, an empty spacecraft disk and a reboot of 30 s, a command ran twice. Without the change it runs once.

**Test.** `TestRebootKeepsOnlyAnEpochThatTheStationsConfirm`. `TestReleaseInAnEarlierClockEpochMayHaveReachedAnyBoot` guards the second history. `test/knownbugs/passes/reboot_fails_saved_stream.py` restarts the station too, and shows what remains.
