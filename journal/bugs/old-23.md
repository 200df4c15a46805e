# Bytes were delivered after their deadline

Status: open. Both reproduced cases are fixed. A spacecraft without a clock still cannot count its downtime, or expire the uplink bytes of an established connection. Bytes in the middle of a transfer still take a later byte's deadline, and coarse merging and a late first time message still add to a lifetime. No fix for these was tried. Downtime cannot be counted without a clock: a restart after a second and one after an hour leave the same disk.

- **Found by:** a model that reviewed earlier reports.
- **Symptom:** A command on an established connection ran 20 s after its deadline. A payload's bytes with a lifetime of 15 s, saved between two restarts in a gap, arrived after 35 s.
- **Cause:** The first lifetime started again on board, and the second at the restart.
- **Fix:** The ground's reports carry the deadlines of the oldest and newest bytes, as the spacecraft's do. A spacecraft without a clock saves its uptime every 10 s, and the next process subtracts it from the deadlines.
- **Test:** `TestBytesOfAnEstablishedConnectionKeepTheirDeadlineOnBoard`, `TestLifetimeContinuesAcrossRestartsWithoutAClock`.
- **Cost:** A stream that is being written sends more reports. One new command, and a commit every 10 s while bytes wait on a spacecraft without a clock.
