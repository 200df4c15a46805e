# handover-1: a datagram that is lost between two gateways has no event

- **Found by:** the simulator, once a model reviewer had made it check datagram events in runs with faults: 5 of 100 roaming seeds, and 3 of 150 restart seeds. It was not shown on real processes.
- **Symptom:** A payload's saved datagrams were neither delivered nor reported, although no process was killed.
- **Cause:** The shard's leader passed them to the device's gateway in a one-way message. It reported them only once that gateway counted as silent, so the start of a partition, or a broken connection, lost them.
- **Fix:** That gateway returns the serials that it has received. A datagram without a receipt after 5 s, or at an orderly stop, gets `outcome_unknown` with the reason `gateway_interrupted`.
  A repeat was rejected: the device may have moved meanwhile, and two gateways share no record of what they have delivered.
- **Test:** `TestDatagramThatIsLostBetweenGatewaysGetsAnEvent`.
- **Cost:** Two new notifications, at most 100 receipts a second for each partition and peer, and up to 68 bytes of headers for each datagram until its receipt. It was not measured under a flood. A gateway of 0.4 gets the old message, and keeps the bug.
