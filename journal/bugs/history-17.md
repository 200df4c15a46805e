# A cut between two gateways stalled their clients

Found by a model tester of recorded histories.

- **Symptom.** With the path between two of three gateways cut for 90 s, an open session stalled throughout, and 11 of 71 sends were refused with `no_quorum`.
- **Cause.** Calls went only directly to a shard's leader, which had no reason to resign. Only stations were relayed.
- **Fix.** Circuits also connect two gateways, and carry every protocol. Waiting for the connection's timeout of 5 s would still refuse calls, so a gateway pings a silent peer through the others, and closes the connection after two answers. A relayed replica counts as lagging, so that `safe-to-stop` does not permit stopping the relay. In the script, 159 of 159 sends succeed.
- **Tests.** `TestGatewaysWithoutAPathAreRelayedUntilItReturns`, `TestSilentConnectionIsClosedOnlyIfItsGatewayRuns`.
- **Cost.** Two message kinds and a header field between gateways. The relay carries their traffic. A circuit has one relay, so two gateways without a common neighbour stay apart.
