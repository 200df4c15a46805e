# Streams without a request blocked the agent

**Found by** a model tester of the file connectors, as a lead.

**Symptom.** A pull that is killed between its open and its request leaves an empty, active stream. After 300 such opens through the API, a pull got no reply within 20 s.

**Cause.** The agent accepted 256 connections, and waited on each for a request.

**Fix.** The limit counts only connections whose request has arrived. The agent accepts up to a quarter of `RLIMIT_NOFILE`, at least 256 and at most 16,384.

**Rejected.** A timeout, because a gap can separate a SYN from its request. Closing the oldest idle connection, because in a burst that can be a push whose body is on its way.

**Test.** `TestLinuxConnectionsWithoutARequestDoNotBlockOthers`. On real processes, the pull succeeds beside the 300 streams.

**Cost.** A descriptor and a goroutine for each such stream, until it expires or a repeat cancels it. The higher limit can still be reached, and outside Linux it is 256.
