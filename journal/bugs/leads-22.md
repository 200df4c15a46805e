# leads-22: the downlink limit paused the uplink, and deadlocked a serial server

**Found by** a model tester who followed earlier testers' leads. With a limit of 8 MiB, none of 33 uploads was delivered.

**Cause.** The spacecraft applied that limit to received bytes too, and a full share paused even the stream that the payload was reading.

**Fix.** On board, only the disk limits received bytes; the ground's queue limit bounds them. On either side, a stream that has a reader and holds no byte is not paused, and may use the reserve for 256 KiB.

**Test.** `TestDownlinkLimitDoesNotPauseTheUplink`, `TestStreamWithAReaderAndNoBytesReceivesOnAFullDisk` (shard).

**Cost.** It needs the spacecraft's upgrade. On a nearly full disk, such a stream moves in steps of one round trip.
