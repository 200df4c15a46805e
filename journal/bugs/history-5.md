# A payload's expired stream was still connected

- **Found by:** a model tester of recorded histories.
- **Symptom:** After the `expired` event, the engineer's server got an empty connection and a RST.
- **Cause:** The report of the expiry ended the inbound direction without cutting it, so the stream was still offered.
- **Fix:** A stream that has no connection and no byte on the ground is cut.
- **Test:** `TestExpiredDownlinkStreamIsNotConnected`.
- **Cost:** None.
