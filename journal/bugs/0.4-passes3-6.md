# passes3-6: after a change of leader, a stream does not list its cut-off spool

Status: open.

- **Found by:** a model tester, with [passes3-3](0.4-passes3-3.md).
- **Symptom:** `stream show` has no "staged at" line for a station that was cut off before the change. The stream is still `active`, with the right estimate, and a cancellation lists the station.
- **Cause:** The log has each spool's size, but not its streams.
- **Rejected:** Listing every released stream there. One that was saved after the cut, and staged elsewhere, would be shown as waiting at a station that never had it.
- **What to try:** Log the highest stream number of each spool with its size, or let the API say that a spool's content is unknown.
- **Test:** `TestNewLeaderKnowsTheSizeOfACutOffSpool` expects this failure.
