# A stream whose payload half-closed and then aborted ended `delivered`

Status: open with a spacecraft of 73b1aa6, whose report does not tell an abort from a close. The expected failure `outcome-1` shows it.

- **Found by:** a model tester of outcomes. The fix of edge-1 caused it.
- **Symptom:** The payload never got the FIN, but the `--after` command ran.
- **Cause:** Every RST after the payload's FIN counted as the answer of a deleted socket.
- **Fix:** A RST that has an ACK and answers no probe is an abort. The spacecraft reports that, and the ground fails the stream.
- **Test:** `TestLinuxAbortAfterAFINDiffersFromADeletedSocket`, `TestAbortAfterAHalfCloseFailsTheUpload`.
- **Cost:** One flag in reports. An abort whose RST is lost, or that an older spacecraft reports, still looks like a close.

**A reset before the FIN** (`released_spacecraft.py reset`). That spacecraft also does not report whether a RST acknowledged the FIN, so the ground assumes it once every byte is delivered and the FIN is saved.
A payload reset in a gap, the client then closed, and a receive-only pass ended the stream `delivered`. With a current spacecraft it fails. No fix was attempted: the ground stores no record of whether it has sent a FIN.
