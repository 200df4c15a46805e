# Admitted uploads filled two followers' disks

Found by a model tester who followed the other testers' leads.

- **Symptom.** With four gateways, two leaders filled their common followers. Half of the shards and the control group stopped.
- **Cause.** Admission read only the leader's disk, and a follower wrote whatever it was sent.
- **Fix.** A leader admits what a quorum can store; the fullest voter would let one disk refuse everything. The remaining follower refuses payloads under 4 free segments, unless its group needs it for a quorum. A first version reported the space only with heartbeats, and so admitted an upload that it then had to refuse. Near the reserve, each MiB is now reported at once.
- **Tests.** `TestTwoLeadersDoNotFillTheirCommonFollowers`.
- **Cost.** Each envelope between gateways reports the free space and stall of its sender, so gateways of 73b1aa6 cannot talk to new ones. Reservations of two leaders do not see each other, so concurrent uploads can still be refused midway.
