# The first gateway of a grown cluster refused to start on a damaged log

**Found by** a model tester of storage.

**Symptom.** It exited with "no other gateway has a replica" and advised a restore, although both peers had replicas.

**Cause.** `IsOnlyCopy` came from the bootstrap file's placements.

**Fix.** It comes from the recorded membership ([storage-4](storage-4.md)).

**Test.** `TestFirstGatewayWaitsForLaterOnesOnADiskFromBeforeThem`.

**Cost.** A corrupt log was erased before the further gateways had caught up, until [ledger-1](ledger-1.md).
