# modem-2: a pull can miss its pass on a half-duplex modem at 1,200 baud

Status: open.

**Found by** the author of the [adapter](../modem-adapter.md#results), in a measurement.

**Symptom.** With two Dire Wolf processes and noiseless audio, a pull of 2 KiB took 58 to 60 s in full duplex. In half duplex at the same rates it took 60 to 114 s, and once over 3 minutes.

**Cause.** Presumably collisions: the two ends take no turns, and one lost modem frame loses a link frame of up to six. A turn-taking protocol was not attempted.

**Test.** The expected failure `modem-2`.
