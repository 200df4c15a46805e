# The edge's test fixture reorders commands after a restart

**Found by** `TestStoppingEdgeLeavesLinuxConnectionsToItsSuccessor`, which failed once on the Linux 6.1 guest with `connection 0 carried "command 2"`.

**Cause.** The fixture, not the product. Custody repeats each offer every second, and an edge dials in the order of its offers. The fixture replaced the edge while custody kept running, so the new edge got the repeats from whichever stream was next. A spacecraft starts custody and its edge together, and sets the notice handler before its loop runs, so its first offers are in order.

**Fix.** The fixture passes a new edge the earlier offers of the unconnected streams, in their order. No assertion changed.

**Test.** `TestRestartBetweenRepeatedOffersKeepsTheirOrder` (edge) restarts between two repeats. It failed 3 of 3 times with the earlier fixture.

**Cost.** None.
