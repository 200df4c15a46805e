# backstep-1: a command runs twice after an override that loses a backward correction

**Found by** a model tester of [link time](../link-time.md), with separate processes. b2624549 does not have it.

Status: the double run is fixed. The same trigger still wastes one-way passes and expires new commands until a two-way pass ([offsets-7](offsets-7.md), with an expected failure).

**Symptom.** The survivor missed a correction of 30 s, and rebooted. A spacecraft without a counter returned on an old disk, and ran a command again.

**Cause.** The survivor lacked the link offset, and its bound on the step was positive. Link time went back unnoticed, so an expired connect lock counted as valid.

**Fix.** An override with an unmeasured step voids earlier locks, except those that the stream's `ReleaseBoot` reports (`TrustedLockBoot`): no earlier boot connected that stream.

**Failed attempt.** Voiding every lock failed a waiting command after an override even without a step or a spacecraft restart, because an override clears `ReleaseBoot`.

**Test.** `TestOverrideVoidsTheConnectLocksOfOtherBoots` fails without either part. With separate processes, the command ran once in 2 of 2 runs, as it did in the three double-run sequences of the earlier tester.

**Cost.** One field of a stream. The survivor cannot know whether it missed a correction. So without a counter, a waiting command fails if the spacecraft crashes around such an override, even if time never stepped ([offsets-5](offsets-5.md)).
The fixes of [voided-1](voided-1.md) and [voided-6](voided-6.md) have since widened both rules.
