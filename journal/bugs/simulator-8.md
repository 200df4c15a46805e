# simulator-8: SIGTERM before a spacecraft's first time failed the streams in flight

**Found by** the simulator, with seed 1000009200277. The code of 733a6d77 is the same.

**Symptom.** A spacecraft without a counter was stopped in an orderly way just after a session had begun. A released stream ended `failed` with `spacecraft_state_lost`.

**Cause.** A shutdown is recorded only if the boot has heard the ground, so that it does not replace the record of an earlier boot that has. The test for that was whether the clock was set, but a session can carry streams before it sets the clock.

**Fix.** A session counts too. The seed passes. The interval was not reproduced with separate processes.

**Test.** `TestShutdownIsRecordedAfterASessionWithoutAClock`.

**Cost.** None measured. The command's effect is unchanged.
