# links-1: a dead station makes the next uplink-only pass deliver nothing

- **Found by:** a model tester, in the fix of passes-4.
- **Symptom:** A station died 2 s before its two-way pass. The next uplink-only pass, of 480 kB, gave the payload 3,584 bytes, and the oldest file, of 300 kB, expired. Release 0.4 delivered it.
- **Cause:** The first fix of [passes-4](0.4-passes-4.md) presumed that a silent station had delivered its two-way pass. The next pass continued after that hole, which it repeats only when it is idle.
- **Fix:** That presumption is deleted, and only the station's own account counts. A wrong presumption blocks a stream in every later uplink-only pass, whereas a missing one wastes at most what the station has delivered.
- **Test:** `TestUplinkOnlyPassDeliversTheOldestBytesAfterThePassOfADeadStation`.
- **Cost:** [links-3](0.4-links-3.md) remains as in 0.4. `TestUplinkOnlyPassContinuesAfterAStationThatStaysCutOff` keeps its limit, and is now expected to fail.
