# guards4-3: a stalled counter disk kept a link key's revocation from all disks

- **Found by:** model testers, one by reading.
- **Symptom:** A link key was rotated during the stall, and `status` showed it as revoked. No copy was written, so after a restart the spacecraft took a command under the old key.
- **Cause:** One task wrote the three copies in turn, the counter's first.
- **Fix:** Each copy has its own task.
- **Test:** `TestStalledDisksDelayNoOtherCopyOfARevocation`.
