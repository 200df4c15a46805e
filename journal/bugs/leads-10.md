# During a restore's replay, a spacecraft deleted acknowledged streams

**Found by** a model tester of other testers' leads.

**Symptom.** A stream to a device that was added after the backup vanished without an event, if a station without that change connected first.

**Cause.** That station carried traffic once it had reported, and the ground answered that the stream was unknown and closed.

**Fix.** That of [operator-3](operator-3.md): no station is heard while access is suspended.

**Test.** `TestSuspendedClusterNeitherUpdatesNorHearsAStationThatHasReported`.

**Cost.** As there.
