# offsets-1: a freeze of all gateways and their restart set link time back

**Found by** a model tester of [link time](../link-time.md), with separate processes.

Status: fixed, except within 30 days of a backward correction ([offsets-7](offsets-7.md)).

**Symptom.** After a freeze of 30 s, a command ran twice on a spacecraft with an old disk and no counter. After one of 100 s, one-way passes carried nothing, and a command expired 20 s into 80 s. Another ran after its deadline. b2624549 had none of these.

**Cause.** Link time hid every measured forward step, although the spacecraft's clock had run during the freeze. That clock then dated a connect lock, and the ground distrusted only the locks of streams from before the step.

**Fix.** A forward step only undoes a hidden backward one. Whenever link time may have gone back, later streams trust no lock either, until the spacecraft has receipted a time that was sent after the step.

**Test.** `TestLinkOffsetFollowsSteps` and `TestLockAfterAStepCountsOnlyOnceTheSpacecraftHasTheNewTime` fail without the fix. On the executables all three sequences pass. The command also runs once if a backward correction precedes the freeze.

**Cost.** [recover-3](recover-3.md) is open again on board. One command and one field. A command that is released before that receipt fails at a spacecraft crash without a counter ([offsets-5](offsets-5.md)).

**Failed attempt.** Distrusting locks after every correction failed a command that was staged after a hidden one, which b2624549 delivers.
