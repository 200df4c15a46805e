# A payload's delayed duplicate SYN opened a second stream

- **Found by:** a model that read edge/accept.go.
- **Symptom:** An empty stream that no program had opened reached the ground.
- **Cause:** A stream that was opened on board went to the link before its handshake was complete.
- **Fix:** It is tentative until then, as on the ground, and is deleted if the handshake fails.
- **Test:** `TestDuplicateSYNOfAPayloadDoesNotReachTheGround`.
- **Cost:** One more commit for each connection that a payload opens.
