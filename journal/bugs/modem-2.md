# modem-2: a pull can miss its pass on a half-duplex modem at 1,200 baud

Status: [fixed](0.4-modem-2.md).

**Found by** the author of the [adapter](../modem-adapter.md#results), in a measurement.

**Symptom.** With two Dire Wolf processes and noiseless audio, a pull of 2 KiB took 58 to 60 s in full duplex. In half duplex at the same rates it took 60 to 114 s, and once over 3 minutes.

**Cause.** Collisions. A trace of the audio showed one in a pull of 2 KiB: at 21 s, both modems started within 20 ms. The lost modem frame cost its whole link frame, whose repair took from 67 to 92 s.
The station sends a short frame about every 1.4 s, and each can collide with the start of a downlink frame.
