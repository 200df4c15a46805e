# Device ownership and takeover

**Problem.** All gateways share one WireGuard key, and a client roams to the source of any authenticated message. That makes takeover
one handshake. It also lets a former owner pull a client back with one keepalive, because the client still accepts its previous session.
Fencing streams by epoch protects the data, but not the path.

**Options for a gateway that was paused or has lost quorum.** These were reasoned through; only the last was built.

- Wait to be told. The notice cannot cross a partition, and retransmissions go on meanwhile.
- Drop every session at once. Then nobody can be refused: a stock client needs 15 s to notice a dead session, and a false alarm costs a
  handshake and a rebuild for every device.
- Keep sessions and connections, but close a gate on transmission. Chosen. The gate closes by itself when the monitor has not run for
  350 ms, so it is already closed when a stopped process resumes. A linearizable listing of the gateway's devices opens it. A device
  that still sends here 2 s into a suspension has evidently not been taken over, and is answered. Packets that waited in the socket
  buffer during a pause arrive before those 2 s, so they prove nothing and change nothing.

The successor repeats its handshake, or a keepalive, six times in 16 s, to repair a message that the old owner sent just before its gate closed.

**What claims a device.** A handshake initiation does not: each gateway has its own replay state, so a recorded initiation is valid at
the others. A transport message does, keepalives included, because a client that changes gateway during a download sends nothing else.

**Wrong guess.** A takeover was first written to list all connections in one call. Custody indexes them by device, and device 0 does not
mean "all", so silent clients would have hung. Each adopted device now makes its own lookup. `BenchmarkTakeover`, 700 silent clients with
a connection each and two successors: 200 ms from detection until every client had a new byte (mean of 4). That is with one in-memory
shard. Each lookup committed a barrier in every shard of the customer; [lookups now share them](edge-faults.md).
