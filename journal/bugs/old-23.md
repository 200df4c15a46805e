# Bytes were delivered after their deadline

Status: open. Only the uplink case is fixed. A payload's bytes that are saved between two restarts in one gap still live longer, since the spacecraft has no clock then. Bytes in the middle of a transfer still take a later byte's deadline, and coarse merging and a late first time message still add to a lifetime. No fix for these was tried.

- **Found by:** a model that reviewed earlier reports.
- **Symptom:** A command on an established connection ran 20 s after its deadline.
- **Cause:** Its lifetime started again on board.
- **Fix:** The ground's reports carry the deadlines of the oldest and newest bytes, as the spacecraft's do.
- **Test:** `TestBytesOfAnEstablishedConnectionKeepTheirDeadlineOnBoard`.
- **Cost:** A stream that is being written sends up to two more reports a second.
