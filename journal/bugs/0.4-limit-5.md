# limit-5: an older push replaced a newer one after the loss of the agent's state

- **Found by:** a model tester.
- **Symptom:** Both ended `installed`.
- **Cause:** Only the agent's records ordered the jobs of a path.
- **Fix:** An agent whose state is newer than a job holds it. The gateways end it, or release it for that state. See [Installation as a transaction](../installation-transactions.md).
- **Test:** `TestGatewaysOrderThePushOfAnAgentWithANewState`, `TestLinuxNewStateChangesAPathOnlyOnTheWordOfTheGateways`.
- **Cost:** One more round trip for such a job, also after an agent's first start, and a new field in requests and receipts. An agent of 0.5 needs gateways of 0.5 for it.
