# An override runs a command whose cancellation it has lost

Status: open.

What remains: a cancellation that only the lost gateways held is undone. The revival of revoked devices is fixed. Found by a model tester of partitions and overrides.

- **Symptom.** A command that was cancelled, or whose device was revoked, while the survivor was down ran at the next pass. The revoked profile worked again.
- **Cause.** The survivor's logs lacked both changes, and the next update replaced the stations' change logs.
- **Fix.** An override of the control group suspends access and replays the stations' change logs, as a restore does. IDs are skipped after the replay. After 5 s access resumes without the silent stations, which carry no traffic until they report. If one then has a lost change, access is suspended for a review.
- **Failed attempt.** Waiting for every station, as a restore does, left a cluster whose station was down without access (`TestOverrideResumesRestartedGatewaysWithoutACheckpoint`).
- **Why the rest cannot be fixed.** Take two histories, in which a saved command is cancelled in a gap, or is not, while the survivor is down. The cancellation is on the two lost disks only, so every remaining node has the same state in both. One history requires the delivery and the other forbids it. Failing every waiting stream would lose all saved traffic in each override, also in those that lose no entry. A third copy of each cancellation would have to be on the stopped gateway or on a station, and a cancellation would then fail without one. The command now tells the operator to have cancellations repeated.
- **Failed attempt at a hold.** A build that transmitted no stream from before the override kept the cancelled command from running. It also held 5 of 5 other saved commands, and the sender's next one behind them, for the 15 s of the pass that were observed.
  So a hold needs a release. The operator's release says nothing about a customer's cancellation, and the operator can already hold everything by removing the passes. Only a release of each stream by its sender is safe.
  That was not built: a stock WireGuard client or an unattended job cannot give it, so their saved traffic would expire after every override.
- **Tests.** `TestOverrideReplaysLostRevocationsAndExceedsAnEarlierOverride`, `TestOverrideAcceptsStationsThatLagBehindTheSurvivor`, `TestOverrideWithoutAStationEndsAfterAReview`, `TestLateStationSuspendsAccessOnlyWithALostChange`.
- **Cost.** Two registry fields and a step. After such an override no credential works for up to 5 s. While every station that has a lost revocation is down, its token works on the API ([split-6](split-6.md)).
