# backstep-2: a reboot that undoes a backward step expires bytes on board

**Found by** a model tester of [link time](../link-time.md), with separate processes. b2624549 does not have it.

Status: open.

**Symptom.** After a correction of 120 s, the gateways rebooted an hour behind, and then with correct clocks. A command and a downlink with lifetimes of 1800 s expired.

**Cause.** `computeLinkCorrection` takes an unmeasured step below the cumulative `Reduction` for downtime, so link time steps forward by the whole reversal.

**Why it stays.** That rule is the fix of [offsets-2](offsets-2.md), and the shard cannot tell such a step from downtime. No fix was attempted, for lack of time to test one.

**Test.** The expected failure `backstep-2`.

**Cost.** None, since no code changed.
