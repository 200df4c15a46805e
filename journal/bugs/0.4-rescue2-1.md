# rescue2-1: a recorder's bytes wait for the end of rescue mode

- **Found by:** a model tester. It is open.
- **Symptom:** A recorder held a reply of 3 MiB, and reconnected during a two-way pass in rescue mode. None of it arrived in the next gap. It arrived whole after rescue mode.
  Without rescue mode, or if the recorder reconnects after that pass, it arrives within seconds.
- **Cause:** `rescueStore` hides the stream from `GetStream`, and `HasStreamEnded` is true for each stream that exists. `fetch.GetPosition` therefore answers the deferred segment with `segment.Finished`, which releases the holder's segments.
- **Tried:** `HasStreamEnded` false for a hidden stream. The test then passes, but the real recorder still delivers nothing. Probably the position is then 0, and a rewound holder waits for a segment that starts there.
- **Next:** Take the positions of an interrupted boot from the whole store, and check that with a real recorder.
- **Test:** `TestRecorderKeepsItsSegmentsDuringRescueMode`, which is expected to fail.
