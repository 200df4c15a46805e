# A full disk blocked the rebuild of a dead gateway's replicas

Found by a model tester who followed the other testers' leads.

- **Symptom.** After 100 s, the rebuild of 3 of 5 groups had not started.
- **Cause.** Only two moves run at a time, and both were stuck.
- **Fix.** A gateway that cannot write is no destination, and counts as dead after the timeout. That alone failed the script: groups on both gateways kept a leader, could commit no move, and took both slots. Such groups no longer count.
- **Tests.** `TestMovesWithoutAWritableQuorumBlockNoOther`, `TestStatusAndPlacementUseEveryGatewaysReplicaHealth`.
- **Cost.** More than two replicas can be copied at once when such groups resume.
