# backstep-5: a reboot after a small correction voids connect locks

**Found by** a model tester of [link time](../link-time.md), with separate processes. b2624549 does not have it.

Status: open, as a case of [offsets-5](offsets-5.md).

**Symptom.** After a correction of 3 s, all gateways rebooted with correct clocks, which no station confirmed. A crash of a spacecraft without a counter then failed a waiting command.

**Cause.** The downtime exceeds the correction, so it counts as its reversal, and link time goes back.

**Why it stays.** Trusting the lock risks a second run. No fix was attempted.

**Test.** An expected failure of `offsets-5`.

**Cost.** None, since no code changed.
