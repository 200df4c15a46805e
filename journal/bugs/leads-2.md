# A transient read error was permanent

Found by a model tester who followed the other testers' leads.

- **Symptom.** After 5 s without file descriptors, saved uploads were never sent, and 20 of 20 datagrams were lost.
- **Cause.** Any read error marked a payload as damaged, and it was never read again. An unreadable datagram was removed.
- **Fix.** Only wrong or missing bytes count as damage. Each repair attempt also reads the local copy. Datagrams, and streams on board, are given up only for `ErrPayloadLost`. A write waits for a descriptor instead of stopping the node.
- **Tests.** `TestPayloadIsReadableAfterATransientErrorOnEveryReplica`, `TestDatagramSurvivesATransientReadError`, `TestAppendWaitsForAFileDescriptor`.
- **Cost.** None.
