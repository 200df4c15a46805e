# A reply that had been delivered expired on board

- **Found by:** a model tester of the link.
- **Symptom:** `reply_expired` with 64 of 64 bytes delivered, then `failed` with 100 later bytes undelivered.
- **Cause:** The ground's report missed LOS, so the spacecraft expired bytes that the ground had, and reset the connection.
- **Fix:** The conditional cut of history-10 applies on board too, so a late report no longer matters.
- **Test:** `TestExpiryOfReplyDoesNotCutTheUpload`.
- **Cost:** Reports on the link have one more field, which an older spacecraft skips; it keeps the bug until its upgrade.
