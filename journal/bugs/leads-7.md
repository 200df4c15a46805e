# After a restore, a payload's stream was delivered a second time

Status: open with a spacecraft of 73b1aa6, which does not record the epoch. The expected failure `leads-7` shows it.

- **Found by:** a model tester of other testers' leads.
- **Symptom:** A stream that was delivered in a receive-only pass reached the engineer's server again.
- **Cause:** The spacecraft had heard no report, and opened the stream again at a ground that had no record of it.
- **Fix:** The spacecraft records the fence's epoch at a stream's first release, and reports a stream that it opens in another epoch. The ground fails it with `restored_from_backup` and its bytes in doubt, keeps them readable, and does not dial the device. That also covers a recovery override. Cutting such streams on board would lose them.
- **Test:** `TestRestoredGroundDialsOnlyStreamsThatTheEarlierOneCannotHave`.
- **Cost:** A stream that was transmitted but had not reached its device needs `stream read`. The spacecraft must be upgraded. Three stored fields.
