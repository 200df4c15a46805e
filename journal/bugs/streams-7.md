# streams-7: after a spacecraft restart, receive-only passes carry nothing until a two-way pass

Status: open. **Found by** a model tester of streams.

**Symptom.** After a SIGTERM restart in a gap, 0 of 1 MB arrived in the next receive-only pass. Without the restart, all of it did.

**Cause.** The session is only in memory on board, and a handshake needs an uplink.

**No attempt was built.** Both designs change what the ground may believe about a boot:

- A saved session key would reuse AES-GCM nonces after a rollback of the disk. It would also present the new process's reports as the old boot's, without the boot ID, uptime and counter state that custody compares before it accepts them.
- A one-way handshake from the spacecraft has a fresh key, but no proof that it is recent. A recording of an earlier boot could replace the current one, and with it the secret that permits are sealed for. It needs an order of boots, which only a counter gives, and a new link version.

**Test.** The expected failure `streams-7`.
