# A restore dropped the changes beyond the first part of a log

**Found by** a model tester of the operator's tools.

**Symptom.** With more than about 410 changes since the backup, access resumed with a revoked device, and the audit log called the replay complete.

**Cause.** Every gateway submits the same part of a station's log. A repeated part replayed nothing, which counted as that station's complete report.

**Fix.** A truncated part that holds nothing new has no effect. Stations are unchanged, so this also holds for those of 73b1aa6. A station whose log began after a gap is asked again once another has advanced the replay.

**Test.** `TestRestoreReplaysLaterChanges`, which now submits each part twice, and `TestReplayContinuesALogWhoseGapAnotherStationFills`.

**Cost.** `RecoveryStep` has a `Revision`.
