# guards4-4: a recorder's earlier segments hid rescue mode (partly open)

- **Found by:** model testers, in the fix of [rescue-1](0.4-rescue-1.md).
- **Symptom:** After they were fetched in a gap, `status` had no `rescue_mode`, and an uplink-only pass carried no update, until the next two-way pass.
- **Cause:** Any segment under the interrupted boot's key counted as the end of rescue mode.
- **Fix:** A process that follows rescue mode has restarted since it got the key, so its segments have a `ProcessSalt`. If none has one, the rescue process is the peer again 2 s after the last new byte.
- **Rejected:** Leaving the segments on the recorder, because they may be the only readable copy. Saving them while the rescue process stays the peer, because custody would apply their reports to that boot.
- **Test:** `TestEarlierSegmentsDoNotEndRescueMode`.
- **Open:** Earlier segments of a process that had itself resumed the key have a salt too, and a new leader does not know the rescue process (`TestEarlierSegmentsOfARestartedProcessDoNotEndRescueMode` shows the first).
  Both need a new format: the time of sealing in every segment, and the rescue process in the committed boot.
