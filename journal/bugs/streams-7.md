# streams-7: after a spacecraft restart, receive-only passes carry nothing until a two-way pass

Status: fixed for the downlink. The uplink needs a handshake, which is the limit [old-L21](old-L21.md). **Found by** a model tester of streams.

**Symptom.** After a SIGTERM restart in a gap, 0 of 1 MB arrived in the next receive-only pass. Without the restart, all of it did.

**Cause.** The session is only in memory on board, and a handshake needs an uplink.

**Fix.** The process saves its data key, and the next one derives its own from that with a random salt, so no nonce repeats. Data segments carry no report. At first the saved key was used only in the same boot of the machine.

**After a reboot.** A one-way handshake was proposed, but is not needed: the saved key suffices, and the only obstacle was the missing clock. The ground already enforces the deadlines in a data segment, because a recorder can hand it over hours later.
So expired bytes may be sent. Two things did need the clock:

- An opening has the time of its sealing, and is refused after 7 days. It now has the last time in the log, which is a lower bound.
- Bytes that were saved without a clock have no deadline yet. The ground would start their lifetime again, so their stream stays on board. A deadline from the lower bound would expire them early. The inbox has its own retention, so files go.

**Test.** `TestRestartedSpacecraftUsesAReceiveOnlyPassWithNewNonces`, `TestRebootedSpacecraftUsesAReceiveOnlyPassForBytesWithADeadline`.
