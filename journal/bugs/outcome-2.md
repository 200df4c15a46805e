# With an older spacecraft, a stream that was read to its FIN ended `failed`

- **Found by:** a model tester of outcomes. The fix of leads-4 caused it.
- **Symptom:** The payload read the FIN and closed with a RST. The `--after` command never ran.
- **Cause:** 73b1aa6 does not count a RST as the FIN's ACK, and the ground required that ACK. The API's test payload had been changed to send it.
- **Fix:** A new spacecraft reports that the FIN is unacknowledged. Without that flag, a RST after every byte of a finished stream gives `delivered`, as in 73b1aa6.
- **Test:** `TestResetWithoutStopDetailMayAcknowledgeOnlyASavedFIN`, and `TestCutReplyNeverEndsCleanly` with `UnackedFINPort`.
- **Cost:** One flag in reports. An older spacecraft keeps leads-4 for a payload that resets.
