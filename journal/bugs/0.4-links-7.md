# links-7: a dead uplink-only station leaves a hole that later such passes skip

Status: open.

- **Found by:** a model tester.
- **Symptom:** In the simulator, a pass with volume for two files did not complete the oldest.
- **Cause:** A silent uplink-only station is presumed to have transmitted, as in 0.4. The ground cannot tell it from one that is cut off.
- **Considered, not built:** Deleting that presumption, as for [links-1](0.4-links-1.md), would waste the pass after each such outage, which 0.4 uses. The spool could put presumed bytes first if they would expire before the next two-way pass.
- **Why no rule fixes it:** A dead station and one that is cut off give the leader the same inputs, and a pass that a backlog fills can carry either the presumed bytes or the later ones. Only a code across passes serves both.
- **Test:** `TestUplinkOnlyPassDeliversTheOldestBytesAfterThePassOfADeadStation` expects that sequence to fail.
