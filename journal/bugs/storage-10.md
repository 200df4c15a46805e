# A leader with a low disk paused its downlink until the data expired

Found by a model tester of storage.

- **Symptom.** With 275 MiB free on the leader, no byte of a reply came down in 100 s.
- **Cause.** Leadership moved only when a write stalled, which the reserve prevented.
- **Fix.** A leader under 10 free segments hands over to a voter with 11, and `status` reports every gateway under 10.
- **Tests.** `TestLeaderWithLowDiskHandsOverUntilItHasSpace`.
- **Cost.** `disk_full` appears in `status` 64 MiB earlier.
