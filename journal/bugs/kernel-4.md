# kernel-4: a fade of the two-way station silenced the faster uplink-only one until LOS

**Found by** a model tester of the core.

**Symptom.** After a 25 s fade of the slow station, the overlap ran at 64 kbit/s instead of 8 Mbit/s, and 25.3 of 35 MB arrived.

**Cause.** The stall timeout ran while no report could arrive, so missing reports counted as lost bytes.

**Fix.** The timeout counts only the time in which a two-way hop is answered. It is paused and not reset, so frequent fades do not hide a real stall.

**Test.** `TestFasterOneWayStationContinuesAfterAFadeOfTheTwoWayOne`. With separate processes, all 35 MB arrive within 45 s.

**Cost.** A real stall is detected later by the length of the fade, in which it could not be repaired either.
