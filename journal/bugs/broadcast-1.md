# broadcast-1: an unauthenticated frame disturbs a receive-only pass

Status: open. It was part of [old-50](old-50.md).

- **Found by:** a model reviewer, by reading.
- **Symptom:** Ten frames of a sender without a key made a listener lose 5 of 1,000 messages on a lossless channel. The segments stay sealed, and remain on board until they are acknowledged.
- **Cause:** A broadcast's hop key is public, since the spacecraft does not know who listens. A frame with another ID replaces the station's connection.
- **Fix:** Signing each frame was not attempted.
- **Test:** The expected failure `TestUnauthenticatedFrameDoesNotDisturbABroadcast`, in one process. Without those frames, every message arrives.
- **Cost:** None, since no code changed.
