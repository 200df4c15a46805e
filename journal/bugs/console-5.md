# console-5: an isolated gateway answered that a stop was safe

Found by a model tester of the operator's tools.

**Symptom.** gateway-1 was cut off while gateway-4 had no replicas. After gateway-4 had received some and gateway-3 had failed, gateway-1 approved the stop of gateway-4, which ended the quorum.

**Cause.** The risk was evaluated only for the groups in which a leader or the outdated local registry named the gateway.

**Fix.** A group whose leader does not answer is a risk for every gateway, as it already was for a removal.

**Test.** `TestIsolatedGatewayApprovesNoStop`. On real processes, `safe-to-stop` now fails.

**Cost.** While any group lacks a leader, `safe-to-stop` approves no gateway, even one without replicas.
