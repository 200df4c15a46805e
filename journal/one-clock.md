# One clock that is never corrected

## Problem

Correcting the gateways' wall clocks stepped cluster time, in which every deadline is stored. Three mechanisms followed the step: clock epochs with
measured origins, a correction of each stream's and datagram's deadlines, and [link time](link-time.md), which hid backward steps from the spacecraft.
After a reboot the step was only bounded, not measured, and each combination of steps, reboots and restores needed another rule. Nine bugs were open:
time-2, time-3, recover-3, recover-8, backstep-2, backstep-3, offsets-7, tokens-1 and old-14. Commands ran after their lifetime, or expired early.

**Invariant.** Cluster time never decreases and is never corrected. UTC is cluster time plus the registry's offset.

## Options

All were compared on paper; only the last of each group was built.

| Question | Option | Result |
|---|---|---|
| Who owns the offset? | The clock, spread by its probes | A restore or a station's stored view would not have it |
| | The registry | Backups, stations and the plan get it in one update. The clock only proposes it |
| The plan's time base | Cluster time, shifted at each correction | Every retained version must shift too, or a rollback moves the passes. Generated contact IDs and packed plans are in UTC |
| | UTC, shifted when a node publishes it | No stored format changes. Without a correction the plan is not copied; with one, only changed timelines are |
| When is a difference a correction? | Whenever the wall clocks agree on it | One bad NTP server would move all passes at once |
| | Only after a start of all control gateways, as documented | A gateway that joins later inherits the intended offset, and commits it only while the wall clocks confirm it |
| All gateways frozen | Follow the stations' majority | One station is a majority in a small deployment, and could then expire every queue at any time |
| | Step forward only if the wall clocks and the stations agree | The same rule that already moved one frozen gateway to its peers |
| Conversion in the API | Shift every time in a response by reflection | Files' modification times and the plan are not cluster time |
| | One function at each field, and a test with clocks that are 400 days off | `TestCorrectionKeepsLifetimesAndGivesUTC` fails on any date that is not converted |

At a start of all control gateways, the time comes from a gateway's boot clock, else from a majority of the stations, else from the wall clocks less the offset.
It is never below the last stored time, which is at most 10 s old.

150 simulator seeds with corrections passed, as did the scripts of the nine bugs.

## Wrong guesses

- "The stored bound on WireGuard timestamps can be the floor." It was a lease of two minutes ahead, so a quick reboot would have stepped time forward. The floor is now a time that has passed.
- "A job's version is cluster time." Clients took it from the API, so it was UTC, and the test with 400 days showed a job created in the previous year.
  "Then let it be UTC" was wrong too; see the second reading.
- "Stations can step back to frozen gateways, as before." They then no longer have the time that the gateways need. A station now holds while the gateways' wall clocks confirm it.
- "The correction commits before anyone asks." For up to a second the API converted with the old offset, and tokens-1's script saw it. The API now waits for the commit.
- "Without a time file, this is the first start." time-2's script deletes the files, and the gateways started before the station answered. A used bootstrap now also makes them wait.
- A cluster that starts in 1970 would stay there for ever, and custody takes small times for durations. Cluster time therefore starts in 2017 at the earliest.

## The upgrade

The offset starts at 0, and the gateways' stored deadlines are already true. A shard that had hidden a backward step from its spacecraft stops doing so, and the spacecraft's clock steps back at the next pass.
A last measured step to the highest link time would be exact, but needs every shard to agree before any serves. Instead the ground's reports lower the deadlines on board, and the changelog states the remainder.

## What remains a limit

If all control gateways reboot while at least half of the stations restart or are unreachable, no clock has measured the outage. If the wall clocks were also changed,
lifetimes end early by a forward change, or late by at most the downtime. The spacecraft's step back (`link/correction.go`) stays for that case. It cannot repeat a command, because no restart decision compares times.

## Tests

`internal/clock` checks each start in virtual time. The simulator's seeds from `FirstClockSeed` start with all clocks wrong by 1 to 100,000 hours, and step them with restarts and reboots.
They check deadlines in true time, and that cluster time never moves.

Removed with their mechanisms: the tests of epochs, origins and timestamps in `clock`, of deadline corrections and link time in `custody`, `link` and `shard`, and of a job's measured steps.
They asserted how far a deadline moves at a step. Their replacements assert that there is no step, which implies each remaining lifetime that they checked.
`TestCorrectionOfAllWallClocksReachesFollowers` became `TestCorrectionChangesOnlyUTC`, which also covers reboots.

## Second reading

A model that wrote none of this ran sequences of corrections on real processes: 3 s to 57 years in both directions, with one, three and five gateways, reboots, freezes, cut-off stations and restores.
Lifetimes and passes held. Two times were still stored in UTC, and compared across a correction. `TestRestoreOfABackupFromBeforeACorrection` covers both.

| Time | Effect after a backward correction of 400 days | Fix |
|---|---|---|
| That of a restore, which `cluster restore` converted with the offset of an earlier backup | The restore seemed 400 days old, so a lost idempotency key counted as new, and **a command ran twice** | The control leader stamps the seed, and waits for cluster time to do so |
| A job's version | `created_at` stayed in the future. Once the earlier jobs' records were lost, a push ended `superseded`, and a deletion `completed` without deleting | It is cluster time again. `GET /v1/passes` gives the client the offset |

Leases are in UTC too. After a forward correction of 400 days, the gateways fell back to the valid lease of their directory, so they had no grace period, and refused every running station until its restart. 0.3 also lost that pass.
After a backward one, a station that had missed it would refuse the gateways' new leases; only `TestCorrectionRefusesNoStationThatMissedIt` showed that, because a new cluster with wrong clocks starts in a grace period.
A large correction now starts the grace period itself, and each correction makes a node check its lease at once instead of within a minute.

The audit log and the plan's history keep the UTC that the cluster had when each entry was written.

The replacement tests are as strict. The limit is unavoidable, since no clock has measured that outage: a single gateway that rebooted 7 s ahead, with its only station cut off, shortened each lifetime by 7.0 s, as stated.

Another model read the second reader's fixes of the restore's time, job versions and the grace period, and accepts them. It ran their tests, and no clock sequence of its own.
