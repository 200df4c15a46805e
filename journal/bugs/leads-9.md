# An emptied segment erased a spacecraft's log

Found by a model tester who followed the other testers' leads.

- **Symptom.** None of 5 acknowledged reports in an intact earlier segment arrived.
- **Cause.** The gap was found only in the replay, whose failure erased the log.
- **Fix.** The mirror of old-16 restores the records. Without one, the log is cut at the record that cannot be replayed.
- **Tests.** `TestDamagedSegmentOfAnOnlyCopyLosesNoIntactCommand`.
- **Cost.** See old-16.
