# link-18: a spacecraft's adapter discards frames that outlast its lock timeout

Found by a model tester of the link. At 256 kbit/s up and 9.6 kbit/s down, no reply arrived.

**Cause.** No frame was written that would end after the rolling expiry of lock, 1.1 s ahead.

**Fix.** On a spacecraft, a frame must only start before that expiry.

**Test.** `TestDownlinkFrameMayOutlastTheLockTimeout`.

**Cost.** A spacecraft may transmit one more frame after it last heard a station.
