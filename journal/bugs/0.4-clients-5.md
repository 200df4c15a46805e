# clients-5: `connect` keeps a dead UDP path while its tools only receive

- **Found by:** a model tester, on release 0.4.
- **Symptom:** A download stalled for as long as UDP to one gateway was dropped, and was reset after 15 minutes.
- **Cause:** Only sent TCP data, a SYN or a FIN started the timer that leads to another gateway.
- **Fix:** After 10 s without a packet, a ping starts the same timer. Counting sent ACKs was rejected: a dead path brings nothing to acknowledge.
- **Test:** `TestSilentPathTimesOutWithoutAnySentSegment`.
- **Cost:** An idle `connect` sends one ping in 10 s: 200 a second for 2,000 devices.
