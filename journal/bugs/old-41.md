# A later connection overtook one whose last ACK was lost

Status: open. A handshake that stays unanswered for 3 s is still overtaken. It looks like one whose client has gone, which would otherwise block the device until the handshake's timeout.

- **Found by:** a model that reviewed earlier reports.
- **Symptom:** After 0.15 s of loss, the payload accepted two connections in reverse order.
- **Cause:** A stream took its position only with the last ACK of its handshake.
- **Fix:** A device's later connections of the same payload and priority wait for that ACK, for up to 3 s.
- **Test:** `TestLaterConnectionWaitsForAHandshakeWhoseACKWasLost`.
- **Cost:** A SYN whose client has gone delays them by up to 3 s.
