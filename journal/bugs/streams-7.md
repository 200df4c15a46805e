# streams-7: after a spacecraft restart, receive-only passes carry nothing until a two-way pass

Status: fixed for a restart of the process, and open for a reboot of the machine. **Found by** a model tester of streams.

**Symptom.** After a SIGTERM restart in a gap, 0 of 1 MB arrived in the next receive-only pass. Without the restart, all of it did.

**Cause.** The session is only in memory on board, and a handshake needs an uplink.

**Fix.** The process saves its data key, and the next one derives its own from that with a random salt, so no nonce repeats. Data segments carry no report. The saved key is used only in the same boot of the machine.

**The remainder** needs the ground to accept a new boot without a handshake:

- A one-way handshake from the spacecraft has a fresh key, but no proof that it is recent. A recording of an earlier boot could replace the current one, and with it the secret that permits are sealed for. It needs an order of boots, which only a counter gives, and a new link version.

**Test.** `TestRestartedSpacecraftUsesAReceiveOnlyPassWithNewNonces`, and the expected failure `streams-7`.
