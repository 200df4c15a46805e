# passes3-2: a dead station stops a stream for a whole chain of adjacent uplink-only passes

- **Found by:** a model tester, in the fix of [links-7](0.4-links-7.md).
- **Symptom:** After the pass of a dead station, three uplink-only passes without a gap delivered nothing.
- **Cause:** No range was retracted while such a pass was in progress, because its late statuses would have restored the position.
- **Fix:** That rule is deleted. After a retraction in a pass, a position beyond the point at which the stream resumes only moves that point, until the station reports the repeat.
  A station that answers during a later pass is now repaired in that pass too.
- **What failed:** Applying this to the statuses of every pass. A repeat that fits between two statuses looks like a late status, so a small stream would be repeated in each later pass.
- **Test:** `TestDeadStationCostsOneOfSeveralAdjacentUplinkOnlyPasses`. With real processes, the payload has 0, 1,203 and 1,695 kB after the three passes.
