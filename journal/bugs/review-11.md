# Idle connections excluded nodes and clients

Found by a model tester who reviewed the code. It was also the trigger of leads-2.

- **Symptom.** 3,000 idle connections from one host kept every node from connecting. On the API's port they used up the file descriptors, and eight hosts could take all UDP streams.
- **Cause.** The node port stopped accepting at 1,024 handshakes, the API had no limit, and UDP streams were admitted in order of arrival.
- **Fix.** `connlimit` holds the connections that have not authenticated. At its limit, a new one closes the oldest of the host that has the most. With one pool for the API, silent connections evicted a client of the same host between its TLS handshake and its first request, so those have separate pools.
- **Tests.** `TestIdleConnectionsDoNotExcludeANode`, `TestConnectionsWithoutATokenEvictOnlyEachOther`, `TestFullUDPStreamServerEvictsOnlyAnUnauthenticatedStream`, `TestPoolEvictsTheOldestConnectionOfTheLargestHost`.
- **Cost.** A connection that only checks health can be evicted. Connections with a valid token have no limit.
