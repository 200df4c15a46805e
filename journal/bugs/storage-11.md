# Reads through a gateway with a hung disk never ended

Found by a model tester of storage.

- **Symptom.** 3 of 12 runs of `stream read` printed nothing in 120 s.
- **Cause.** A local read had no timeout, and the health check ignored the disk.
- **Fix.** A stalled replica is bypassed, and a local read goes to the leader after 2 s. The health check fails while the disk is stalled and that of a peer is not.
- **Tests.** `TestReadGoesToTheLeaderIfTheLocalDiskHangs`, `TestVoterWithAHungDiskIsDemotedAndReported`.
- **Cost.** A timer for each local read.
