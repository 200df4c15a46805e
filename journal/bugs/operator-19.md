# A gateway on an empty disk refused the override

**Found by** a model tester of the operator's tools.

**Symptom.** With one gateway lost and another empty, `override-recovery` failed for ever with "has no registry".

**Cause.** The request needed a token of the gateway's own registry, which an empty gateway gets only from a quorum. With intact disks, the cause was that of [storage-8](storage-8.md).

**Fix.** A gateway without a registry accepts the recovery key alone, and its error for other requests names the override.

**Test.** `TestOverrideResumesRestartedGatewaysWithoutACheckpoint`.

**Cost.** On such a gateway, the deployment directory suffices for the override, without a token.
