# Downlink segments and their holders

**Problem.** A pass carried only what its backhaul did at that instant: 0.25 of the radios' capacity on an imaging load, and nothing in an outage.
Downlink bytes were segments of the session. Their key ended with the leader, the replay window rejected them after 8,128 newer ones,
and the spacecraft sent a segment again as soon as a later one had a receipt. So nothing at a site could hold them.

## Design

1. **A data segment** has one range of one stream, a label outside the seal (`internal/segment`), and only what never changes: bytes, their deadlines, the opening and the end.
   Its key comes from the process's secret, the ground's recovery epoch and a random salt of the ground. There is no replay window; ranges are deduplicated.
   Streams with at most 4 KiB to send still share the session's segments with their reports while a gateway is reachable, so commands keep their latency.
2. **A holder** is a recorder, or else the station's memory. It keeps a segment until a gateway says that it is committed.
3. **Gateways subscribe** at holders, with credit. A gateway buffers nothing out of order: it drops a segment that it cannot use, and rewinds the stream at the holder.
   A new leader, a client that changes gateway, a slow client and a hole are all a rewind.
4. **The spacecraft has one table** of range, holder and deadline. The holder's receipt is the hop's acknowledgement, and the recorder's tag in the station's state.
5. **Losses are found by claims.** The spacecraft sends its table down. The leader asks the reachable holders, and answers only with what must be sent again.

## Options

| Question | Chosen | Rejected |
|---|---|---|
| Who lists the held ranges? | The spacecraft, on the downlink. The uplink carries only losses | An inventory on the uplink: 2,048 files take 25 s of 9.6 kbit/s |
| Receipts | The hop's acknowledgements, which cost nothing | A list of ranges from the station. It would be no more trustworthy |
| Credit | For each subscription | For each stream: a round trip before every file, and no bound on thousands of small ones |
| A gap at the holder | It sends across the gap until it is rewound | Waiting for the leader's position: a round trip whenever a stream changes between session and data segments |
