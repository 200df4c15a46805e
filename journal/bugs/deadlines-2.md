# deadlines-2: a crash in a gap failed an upload whose opening was lost

**Found by** a model tester of the fix of [shifts-1](shifts-1.md), whose commit 63926390 caused it.

**Symptom.** A spacecraft had no counter. A fade of an uplink-only pass lost an upload's opening, but not its later report.
After SIGKILL and an immediate restart in the gap, the upload failed with `spacecraft_state_lost`. b2624549 delivered it to a server without an idle timeout.

**Cause.** `mustDelayOffer` kept the stream unconnected, and `isLockCandidate` gave no connect lock to a stream without bytes on board.

**Fix.** A stream whose bytes the ground has reported is locked after two ticks without an uplink. The lock is then renewed and ended like any other, and the ground's proof is unchanged.
With separate processes the payload got 0 of 5,000,000 bytes before, and gets all now. The script of shifts-1 still passes.
A lock that starts in the pass was not built: no ground can unlock a stream in an uplink-only pass, so each repaired opening would wait for over 3 minutes.

**Test.** `TestStreamWithALostOpeningIsLockedFromLOS`.

**Cost.** If the opening arrives only in a later uplink-only pass, the stream and its successors wait for the lock, as after an opening that LOS has split. A model tester measured about 200 s: see [relock-1](relock-1.md) and [relock-2](relock-2.md).
A crash before the lock starts still fails the stream, as it fails any stream in flight (old-17).
