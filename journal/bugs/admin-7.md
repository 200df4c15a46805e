# `safe-to-stop` ignored a partition between the remaining replicas

Found by a model tester of the operator's tools.

- **Symptom.** With six gateways and two followers of one shard cut from each other, it approved the stop of their leader. The shard then had none.
- **Cause.** It used only what the leader and the answering gateway can reach.
- **Fix.** Each gateway reports the gateways that it reaches, and the remaining voters must reach each other.
- **Tests.** `TestStopIsUnsafeWhileTheOtherVotersArePartitioned`.
- **Cost.** One more query of all gateways for each check.
