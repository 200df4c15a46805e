# modem-2: a collision on a half-duplex modem costs a pull 25 s

[Found](modem-2.md) in a model's measurement of the adapter.

**Symptom.** At 1,200 baud, a pull of 2 KiB took 57 s without a collision, and 89 to 92 s with one.

**Cause.** A lost modem frame cost its whole link frame, which is six modem frames.

**Fix.** The receiving adapter [requests only the missing bytes](../modem-adapter.md#repairing-fragments). The pull takes 62 s with one collision, and 67 to 68 s with two. Both adapters must be of 0.5.

**Cost.** None without loss. With it, 4 bytes for each request, and a repair that the link may also make.

**Test.** `TestLostModemFrameCostsOnlyItself`, `TestRepairsNeverAlterOrRepeatALinkFrame`, `TestRequestsRepeatALinkFrameAtMostOnce`.
