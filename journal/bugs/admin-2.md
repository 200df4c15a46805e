# `override-recovery` was refused during a link key rotation

Found by a model tester of the operator's tools.

- **Symptom.** Beside the newest deployment directory, the command failed with "recovery_key is missing or wrong", and the cluster stayed down.
- **Cause.** The proof was derived from the directory's link key, which the gateway did not have yet.
- **Fix.** After that refusal, `override-recovery` and `stop-replay` send a signature of the certificate authority instead.
- **Tests.** `TestSignedRecoveryKeyIsAcceptedWithAnyLinkKey`, `TestSignedRecoveryKeyHoldsOnlyForItsGatewayAndAuthority`.
- **Cost.** No rotation invalidates that signature. Only the named gateway receives it.
