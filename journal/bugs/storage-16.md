# `status` omitted the rebuilds of other gateways

Found by a model tester of storage.

- **Symptom.** 23 of 30 runs had no `rebuilding` during a rebuild.
- **Cause.** Only the answering gateway's replicas and disk were described.
- **Fix.** Each gateway adds both to the report that `status` already collects. Now 0 of 30 omit it.
- **Tests.** `TestStatusAndPlacementUseEveryGatewaysReplicaHealth`.
- **Cost.** None.
