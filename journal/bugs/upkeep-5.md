# upkeep-5: a rolling upgrade from 73b1aa6 hung silently, and `status` suggested an override

**Found by** a model tester of the operator's tools.

**Symptom.** The upgraded gateway never recovered, and the next `safe-to-stop --wait` never returned. No log named a cause, and the remedy of `recovery_blocked` was `override-recovery`.

**Cause.** The replication envelope gained the disk report under the same version, so each side dropped the other's envelopes as malformed, and could have misread one.

**Fix.** The envelope has version 2. A gateway logs each peer that sends another version, and `status` reports `gateway_version_refused`. While it does, the remedy of `recovery_blocked` and `no_leader` is the upgrade. The transport's version is unchanged, because stations of 73b1aa6 use it.

**Test.** `TestGatewayOfAnotherReleaseIsReportedUntilItIsUpgradedOrStopped`, `TestStatusSuggestsNoOverrideWhileAGatewayHasAnotherRelease`.
A model reviewer saw them fail without the version, its observation, its removal at a disconnect, or the remedy. They passed if `status` ignored the peers, for which `TestRemediesFollowTheRegistryAndThePeersVersion` fails.
That test also fails if `status` ignores a replay (e2bb7b00), whose own test fails only without the remedy.

**Cost.** The two releases still cannot replicate. A gateway of 73b1aa6 reports nothing, and its own `status` can still suggest an override.
