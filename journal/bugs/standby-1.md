# standby-1: a stream that waited on board missed passes without a `delayed` event

**Found by** a model tester of the core, in recorded histories.

**Symptom.** A command for a payload that was off arrived two passes after its estimate. `stream show` gave the later estimate, but the only event was `delivered`.

**Cause.** The leader logged estimates only for streams with bytes that still needed the link.

**Fix.** Once two samples, 5 s apart, have found the link confirmed in one pass, it also logs them for the streams that wait on board (`shard/onboardestimates.go`).
That wait lets the spacecraft report what the payload read in the gap. Bytes that were saved after the earlier pass give no event, and a closed port keeps its single one.

**Test.** `TestStreamThatWaitsOnBoardUntilALaterPassIsDelayed`. On the executables, a queued and a live stream to silent ports each got an event in the second and third pass, and none before the fix.
A command that the payload read in the gap got none.

**Cost.** A field in the logged estimate, and a background scan of a queue's streams every 5 s of a pass. The event comes about 10 s after AOS, so a shorter pass gives none.
