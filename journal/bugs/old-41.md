# A later connection overtook one whose last ACK was lost

This page describes release 0.3. [A later decision](../stream-ends-and-stalls.md) closes what it leaves open.

Status: open. A handshake that stays unanswered for 3 s is still overtaken. It looks like one whose client has gone, which would otherwise block the device until the handshake's timeout.

- **Found by:** a model that reviewed earlier reports.
- **Symptom:** After 0.15 s of loss, the payload accepted two connections in reverse order.
- **Cause:** A stream took its position only with the last ACK of its handshake.
- **Fix:** A device's later connections of the same payload and priority wait for that ACK, for up to 3 s.
- **Test:** `TestLaterConnectionWaitsForAHandshakeWhoseACKWasLost`.
- **Cost:** A SYN whose client has gone delays them by up to 3 s.

**Failed attempt.** Later connections waited until the handshake was answered or had timed out. The order then held after 5 s of loss.
But after one abandoned connection whose RST was dropped, as a host's firewall may do, the device's next command got its ACK after 90 s, which is up to 30 % of a pass. That was not kept.

The gateway receives the same packets in both cases, so it can only wait, overtake, or reset the first connection. A reset would fail live connections after 3 s of loss, and the later command would still run without the earlier one.
The overtaken connection has had no byte acknowledged.
