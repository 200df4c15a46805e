# shifts-1: a fade over an upload's opening fails the saved upload (partly open)

**Found by** a model tester of the fix of [parity-6](parity-6.md), which extended it to every finished upload.

**Symptom.** In an uplink-only pass, a fade of 2.5 s lost the first segments of a 1 MB upload. The payload got a connection without bytes, its idle timeout ended it in the gap, and the stream failed with `connection_reset`.

**Cause.** The last segment had a report with the Spec, which created the stream on board. `mustDelayOffer` waits for the rest of an opening only if a byte of it has arrived.

**Fix.** The fix of parity-6 is undone. An upload that was finished before it was staged has its report only with its opening.

**Test.** `TestLastSegmentDoesNotOpenAnUploadWhoseOpeningWasLost`. With separate processes the upload is delivered, also to a spacecraft of 73b1aa6.

**Cost.** parity-6 is open again.

**Open.** An upload that is finished after its opening was staged needs a later report, with the same effect (`test/knownbugs/passes/lost_opening_fails_upload.py`). Commit 733a6d77 fails that too.
`mustDelayOffer` could also wait for the first byte. That was not tried: a stream whose bytes are paused or unreleased might then block the streams that must connect after it.
