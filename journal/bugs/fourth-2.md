# fourth-2: a false `delayed` event after an uplink-only pass

**Found by** a model tester of the storage and link fixes.

**Symptom.** All 8 commands that were estimated for an uplink-only pass arrived in it, and each got `delayed` 4 s after LOS.

**Cause.** Nothing confirms such a pass, so its bytes stay pending, and their estimate moved to the next pass. The estimator presumed a delivery only for the spool of a cut-off station.

**Fix.** The leader keeps a stream's estimate if it names an uplink-only pass, the stream is wholly released, its release began before the end of lock, and the volume during lock reaches its position.
That lasts until a two-way pass has ended. A real slip is logged when the spacecraft's tallies prove it, as in [history-13](history-13.md). No logged command changes its effect.

**Failed attempt.** The first version looked only at logged estimates. An unfinished upload from the last seconds of the pass has only a reported one, and still got the event.

**Test.** `TestCommandInAnUplinkOnlyPassIsDelayedOnlyIfItCannotHaveArrived`, `TestUploadJustBeforeAnUplinkOnlyLOSIsNotDelayed` (shard).
On the executables, none of the 8 commands got the event. With 60 % loss, the 4 streams that missed their estimated pass got it, and the one that arrived did not. With the spacecraft down, both affected commands got it during the pass.

**Cost.** A command that is lost despite lock gets its event only in the next two-way pass. The proof has the limits of history-13: tallies are by customer, and a spacecraft's restart loses them.

**Still open.** A command that is sent in the first seconds of a fade can get `delayed` although its client was already told the later pass.
In `test/knownbugs/link/false_delayed_events.py fade`, 4 of 4 such commands got the event, and none without the fade.
By the code, the client's estimate omits the silent contact at once, but the logged one only once the silence has lasted, so the log has a slip that the client never saw. No fix was attempted.
