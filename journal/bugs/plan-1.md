# plan-1: with more than three gateways, healthy stations count as unreachable

Found by a model tester of the plan and estimates. Estimates skipped passes, and recalls were reported as not confirmed.

**Cause.** Outside passes a station sent updates only to its three sources, and a shard's leader took their absence for an outage.

**Fix.** A station also sends its update each second to the replicas of every spacecraft that has a future contact with it.

**Test.** `TestReplicasOfFutureContactsHearTheStation`.

**Cost.** Up to one small message each way, each second, for each pair of station and gateway.
