# repair-1: after a spacecraft restart, handshakes repeat on a slow and lossy backhaul

Status: fixed. **Found by** a model tester of the link, while searching for the failed set-up of [link-17](link-17.md).

**Symptom.** With a round trip of 1.48 s, 3 % loss and a backlog, five restarts took 2, 22, 2, 2 and 3 handshakes. A command waited up to 54 s of the pass.

**Cause.** The spacecraft sends hints until the new session's first segment arrives, but the ground ignored them for only 500 ms. That segment is part of a spool update, which a retransmission delays by a round trip.
The next initiation has the urgent class, overtook it, and replaced the candidate session. The segment then caused further hints.

**Fix.** The ground also ignores hints until the station has confirmed the update with that segment. A longer timeout was rejected: no bound on the update's delay exists, and it would delay every real restart.

**Test.** `TestRestartTakesOneHandshakeWhileSpoolUpdatesAreDelayed` had 28 sessions and no delivery in 60 s. On the executables, five restarts take one handshake each, and a command 8 to 10 s.

**Cost.** A second restart within one backhaul round trip of a handshake is noticed that much later.
