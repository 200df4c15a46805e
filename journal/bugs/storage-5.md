# The first gateway of a grown cluster took cluster time from its own clock

**Found by** a model tester of storage.

**Symptom.** Restarted 2 hours ahead on its intact disk, it expired streams 13 s after they were saved.

**Cause.** Until the log was applied, the control gateways were those of the bootstrap file, so one clock was a majority.

**Fix.** The registry at a start is that of the committed log ([storage-8](storage-8.md)), with the recorded membership ([storage-4](storage-4.md)).

**Test.** `TestFirstGatewayWaitsForLaterOnesOnADiskFromBeforeThem`.

**Cost.** None beyond those fixes.
