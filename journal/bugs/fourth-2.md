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

## A command in the first seconds of a fade

**Symptom.** 4 of 4 such commands got `delayed`, although their clients had been told the later pass.

**Cause.** A client's estimate omits a silent contact at once, and the logged one only once the silence has lasted. The log so moved the estimate to the fading pass, and then back.

**Fix.** An estimate moves to an earlier pass only if a client would be told that pass too.

**Test.** `TestFadeDelaysOnlyAStreamThatWasEstimatedBeforeIt` (shard). With separate processes, none of the 4 commands got the event, in two runs.

## Later traffic in the same pass

**Found by** a model that read the code.

**Symptom.** A command arrived at the start of an uplink-only pass, and got `delayed` after an expedited upload that exceeded the pass was saved 3 s later. In a unit test, so did a connection that wrote again after LOS.

**Cause.** The presumed arrival came from the stream's position in the current queue, which counts traffic that did not exist when it was transmitted.

**Fix.** The leader replays the unconfirmed passes with the link's scheduler, and each write enters at its own time (`custody/completion.go`). Only the bytes of the stream's estimate must fit, as in [standby-2](standby-2.md).

**Test.** `TestLaterTrafficInAnUplinkOnlyPassDelaysOnlyWhatItOvertakes` (shard). With separate processes, streams of 100 bytes and 300 kB arrived and got no event. One of 1.5 MB was overtaken, and got it during the pass.

**Cost.** From an uplink-only pass until a two-way one has ended, each update of the estimates runs the scheduler twice, off the loop.
