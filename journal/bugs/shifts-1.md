# shifts-1: a fade over an upload's opening failed the saved upload

**Found by** a model tester of the fix of [parity-6](parity-6.md), which extended it to every finished upload.

**Symptom.** In an uplink-only pass, a fade of 2.5 s lost the first segments of a 1 MB upload. The payload got a connection without bytes, its idle timeout ended it in the gap, and the stream failed with `connection_reset`.

**Cause.** The last segment had a report with the Spec, which created the stream on board. `mustDelayOffer` waits for the rest of an opening only if a byte of it has arrived.

**Fix.** The fix of parity-6 is undone. An upload that was finished before it was staged has its report only with its opening.

**Test.** `TestLastSegmentDoesNotOpenAnUploadWhoseOpeningWasLost`. With separate processes the upload is delivered, also to a spacecraft of 73b1aa6.

**Cost.** parity-6 is open again.

## An upload that is finished after its opening was staged

It needs a later report, which had the same effect. Commit 733a6d77 fails that too.

**Fix.** `mustDelayOffer` also waits for the first byte, if the ground has reported one. The wait ends with the opening, a cut or the stream's deadline.
A stream that a full disk pauses is still connected, because only a reader resumes it, and it would block the command that frees the space.
With separate processes the payload got 0 of 1,000,000 bytes before, and gets all now.

**Test.** `TestStreamIsNotOfferedBeforeItsFirstBytes`.

**Cost.** The stream now behaves as if the later report had been lost too. The engineer's later streams of its priority wait for its opening. Without a counter a crash in that pass can fail it (old-17), and one in the gap did until [deadlines-2](deadlines-2.md).
A stream that the spacecraft knows only as empty is connected at once, as a protocol whose server speaks first needs.
