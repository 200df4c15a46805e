# broadcast-1: an unauthenticated frame disturbs a receive-only pass

Status: fixed while the station hears a gateway, and a limit otherwise. It was part of [old-50](old-50.md).

- **Found by:** a model reviewer, by reading.
- **Symptom:** Ten frames of a sender without a key made a listener lose 5 of 1,000 messages on a lossless channel. The segments stay sealed, and remain on board until they are acknowledged.
- **Cause:** A broadcast's hop key is public, since the spacecraft does not know who listens. A frame with another ID replaces the station's connection.
- **Fix:** The tag's key is derived from the data key, and the leader's subscription gives it to the station. The frame is no longer encrypted, so a station without a gateway can still record it.
  Encrypting under that key would lose such passes, and a second tag would cost 0.8 % of each. A key alone does not stop a replayed frame of an earlier broadcast, so a station keeps two, and replaces the one with fewer recent frames.
- **Test:** `TestForeignFramesDoNotDisturbABroadcast`, with forged, replayed and same-ID frames. With a wrong key from the leader, the simulator's receive-only pass delivers nothing.
- **Cost:** None in airtime. A station that has lost its gateways verifies nothing, because a stale key would drop a whole pass.
