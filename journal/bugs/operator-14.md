# A gateway applied an abandoned restore's keys to its intact disk

**Found by** a model tester of the operator's tools.

**Symptom.** A keyed stream got `failed` and then `delivered`.

**Cause.** Shards restored the bootstrap file's keys whether or not it had started the cluster.

**Fix.** They do so only if the registry has that seed's generation.

**Test.** `TestOnlyTheClusterOfASeedRestoresItsKeys`.

**Cost.** A shard's leader serves only once it has a registry.
