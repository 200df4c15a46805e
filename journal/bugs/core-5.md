# An idle connection to a server with deferred accept failed after 15 minutes

- **Found by:** a model tester of the core.
- **Symptom:** After a gap of 940 s the stream ended `failed` with `payload_unreachable`, and the server got nothing.
- **Cause:** The server stayed in SYN-RECEIVED, and its SYN-ACKs did not count as answers to probes.
- **Fix:** That of [core-1](core-1.md). The tester's script now ends `delivered` (1 run).
- **Test:** `TestLinuxListenerWithDeferredAcceptGetsTheStream`.
- **Cost:** As there.
