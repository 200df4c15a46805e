# backstep-3: a restore of an outdated link offset expires bytes on board

**Found by** a model tester of [link time](../link-time.md), with separate processes. b2624549 does not have it.

Status: open.

**Symptom.** A backup was taken while cluster time was an hour behind. After the correction and a restore, a downlink with a lifetime of 1800 s expired.

**Cause.** The restore applies the backup's offset, so link time steps forward although cluster time does not.

**Why it stays.** The backup cannot show that its offset was undone, and ignoring a valid offset sets link time back. No fix was attempted, for lack of time to test one.

**Test.** The expected failure `backstep-3`.

**Cost.** None, since no code changed.
