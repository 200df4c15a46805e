# offsets-2: after a backward correction, a plain reboot sets link time back

**Found by** a model tester of [link time](../link-time.md), with separate processes.

Status: fixed, unless the unobserved time reaches the correction ([offsets-7](offsets-7.md)).

**Symptom.** Those of [offsets-1](offsets-1.md), and a locked command failed at a spacecraft crash. b2624549 had none of these.

**Cause.** Downtime that no station confirmed was taken to undo part of the correction.

**Fix.** A reboot undoes the correction only if its unobserved time is enough for all of it. Locks then follow the rule of offsets-1.

**Test.** `TestLinkOffsetFollowsSteps` and `TestConnectLockIsComparedInLinkTime` fail without the fix. On the executables all four sequences pass. With a correction of 30 s and 35 s of downtime, the command runs once too.

**Cost.** By reading, a reboot that undoes only part of a wrong step shortens the lifetimes on board ([recover-3](recover-3.md)).
