# core2-7: on a full disk, a waiting upload blocks a command

- **Found by:** a model tester, on release 0.4.
- **Symptom:** With 700 KiB free on board, a command behind an upload of the same engineer was never connected, and expired.
- **Cause:** The spacecraft withheld the upload for lack of space, and the command waited for its turn.
- **Fix:** A later stream that waits ends that delay, as it ends the wait for a trickle. Letting the command overtake would break the order of connections.
- **Test:** `TestUploadThatTheSpacecraftDelaysHoldsUpNoCommand`.
- **Cost:** That upload is connected while it cannot advance, so its server can time out. The guarantees already had that limit for a disk that fills. See also [links-8](0.4-links-8.md).
