# streams-3: one stall silenced a faster uplink-only station until LOS

**Found by** a model tester of streams.

**Symptom.** The slow two-way station lost 90 % of its frames for 25 s, and 13.2 of 35 MB arrived, although the fast station lost nothing. An 18 s stall of the spacecraft's fsync (6.6 of 25 MB), or a short fade of the fast station, did the same.

**Cause.** A stall was permanent. The fix of kernel-4 excused only the time without an answered hop, but reports can be late on an answered one, and a real loss does not mean that the station has failed.

**Fix.** The leader counts the bytes that were confirmed since the station got the uplink. If they exceed what the two-way routes could have carried, at the stall or when late reports arrive, it recalls the stalled streams, stages them again from their confirmed positions, and restarts the count.
A stream that a rewind did not advance goes to the two-way station first. A station that delivers nothing is never tried again.

**Not built.** Clearing the stall once everything is confirmed would give a dead station a timeout of airtime again and again.

**Test.** `TestFasterOneWayStationContinuesAfterAStall` (utilization 0.008 before, 0.84 after), and `TestTwoWayStationReplacesAFasterOneWayOneThatStaysFaded` for the opposite case. With separate processes, all 35 MB arrive within 60 s, and all 25 MB within 45 s.

**Cost.** A fast station that fails for good in mid-pass keeps the uplink for one more timeout. Rewound bytes cross the backhaul again.
