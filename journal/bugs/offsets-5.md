# offsets-5: a step of cluster time voids connect locks

**Found by** a model tester of [link time](../link-time.md), with separate processes.

Status: open. It has the effect of [old-17](old-17.md).

**Symptom.** The gateways rebooted 2 s behind. Although a two-way pass followed, a crash of a spacecraft without a counter failed a waiting command. b2624549 delivers it.

**Cause.** A proven step voids a stream's locks permanently, since an old disk can hold one with the wrong time ([passes-1](passes-1.md)). That includes streams that are released before the spacecraft confirms the new time ([offsets-1](offsets-1.md)).

[backstep-5](backstep-5.md) and the fix of [backstep-1](backstep-1.md) add two triggers.

**Why it stays.** Trusting the lock risks a second run. Shortening it by the step needs an upper bound on a step that only a station saw, and was not attempted.

**Test.** The expected failure `offsets-5`.

**Cost.** None, since no code changed.
