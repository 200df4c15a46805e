# audit3-1: waiting datagrams count as usage again and again in an uplink-only pass

- **Found by:** a model tester, whose checker found more usage than traffic in a run with modems.
- **Symptom:** After an uplink-only pass of 12 s, 20 waiting datagrams of 20,560 bytes had 2,467,200 bytes of usage. They had left the queue and returned 2,380 times, with two commits each, and could lose their order.
- **Cause:** A modem passes on the spacecraft's frames although no downlink is planned, so the path became answered and confirmed, which let the link take datagrams. The path was still one-way, so the link returned each one at once. Every removal from the queue counts as usage.
- **Fix:** The link takes datagrams only while it would keep them.
- **Test:** `TestConfirmedOneWayPathTakesNoDatagram`.
- **Left:** A datagram that is taken just before an unplanned LOS, and returned, still counts twice. That is at most 50 ms of airtime.
