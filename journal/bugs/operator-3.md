# An incomplete restore overwrote the stations' change logs

**Found by** a model tester of the operator's tools.

**Symptom.** After a restore from a backup that was too old, the latest backup no longer replayed, and the old one then "completed" with a revoked device alive.

**Cause.** A station got the restored registry, with its shorter log, as soon as it had reported.

**Fix.** No station gets an update or carries traffic while access is suspended, during the review too.

**Test.** `TestSuspendedClusterNeitherUpdatesNorHearsAStationThatHasReported`.

**Cost.** No pass carries traffic until the replay or review ends. Payloads' bytes wait on board.
