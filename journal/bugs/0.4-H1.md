# H1: far past their capacity, gateways delivered a tenth of the downlink

Found by a model developer, with ten fleets on six gateways.

**Symptom.** 92 of 1,100 MB/s arrived, and later 140 MB/s for 50 s after a fault.

**Cause.** Readers of events probably took much of the CPU time in the first run (scale-1). Slow commits made leaders store the bytes of clients that kept up, and a gateway without a replica read those at one extent in each round trip. So a stream never returned to the direct path.

**Fix.** A leader's timeouts include the gateways' own delay, and a read returns up to 2 MiB of stored and buffered bytes. [The journal](../downlink-traps.md) has the figures and the smaller causes.

**Test.** `TestDownloadLeavesTheStoredPath`, `TestReadFromAnotherGatewayJoinsStoredAndBufferedChunks`.

**Cost.** Behind slow commits, a stalled client's bytes stay in the leader's memory for up to 3 s longer. A read from a gateway's own replica copies the extents that it joins.
