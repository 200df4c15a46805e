# A device's reply expired although it had arrived, and that reset the payload's stream

- **Found by:** a model tester of client records.
- **Symptom:** A false `reply_expired`, and a RST at the server before the payload's saved bytes.
- **Cause:** The cut of a device's reply was never conditional, and a cut of writes reset the connection.
- **Fix:** The cut is conditional, and the event follows the spacecraft's answer. After a real expiry, the connection stays open until the payload's direction has ended.
- **Test:** `TestDeviceReplyExpiresOnlyIfItWasLateAndKeepsTheConnection`.
- **Cost:** For released bytes, `reply_expired` waits for the next two-way pass.
