# A restart beside a full or hung disk stopped the cluster

Found by a model tester of storage.

- **Symptom.** The restarted gateway waited for the third, which ran, for the 122 s observed.
- **Cause.** The answer to a recovery query waited for a write that never completed, and a voter that answered heartbeats was never demoted.
- **Fix.** A follower whose write has stalled for 2 s answers at once. The answer includes the pending entries, so it can only make the asker stricter. A stalled voter is demoted like a silent one, and promoted only once it writes.
- **Tests.** `TestRestartSucceedsBesideAHungDisk`, `TestVoterWithAHungDiskIsDemotedAndReported`, `TestFullAndStalledDisksLoseNoAcknowledgedProposal`.
- **Cost.** Each envelope between gateways reports the free space and stall of its sender, so gateways of 73b1aa6 cannot talk to new ones.
