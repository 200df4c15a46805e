# runbook-3: the dashboard's Health page stayed on a partitioned gateway

**Found by** a model tester of the operator's tools.

**Symptom.** 40 s after its gateway was partitioned, the page still listed the two healthy gateways as unreachable.

**Cause.** The client probed its gateway only after a failure, during a slow call, or after a minute. The page polls only `/v1/status`, which a gateway without quorum answers at once. A program that polls `GetStatus` had the same bug.

**Fix.** The client probes before each request for the status, the only read that needs no current registry.

**Test.** `TestStatusPollLeavesAGatewayWithoutQuorum`. With separate processes, the page changed gateway in 8 of 8 partitions. A first version compared the whole path, and so missed the page's requests, which end in `?`.

**Cost.** One more round trip for each repeated request for the status.
