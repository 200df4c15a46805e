# rescue2-1: a recorder's bytes wait for the end of rescue mode

- **Found by:** a model tester.
- **Symptom:** A recorder held a reply of 3 MiB, and reconnected during a two-way pass in rescue mode. None of it arrived in the next gap. It arrived whole after rescue mode.
- **Cause:** The leader took the recorder's positions from the rescue process's inbox, which lacks the customers' streams. It answered the deferred segment with `segment.Finished`, which releases the holder's segments.
- **What failed:** Calling a hidden stream not ended. Its position was then 0, and the rewound recorder waited for a segment that starts there.
- **Fix:** The segments are the interrupted boot's, so their positions come from the whole store.
- **Test:** `TestRecorderKeepsItsSegmentsDuringRescueMode`, now also with a stream whose start is committed. With real processes, the reply arrives 3 s into the gap.
