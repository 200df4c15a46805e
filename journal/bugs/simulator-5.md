# simulator-5: a device was dialled for an empty stream that had expired

- **Found by:** the simulator, with seed 1000000840472 at ba909716.
- **Symptom:** P5 failed: a queue held a stream 16 s after its deadline, and an edge was dialling the device for it.
- **Cause:** A payload had opened and closed a connection without bytes in a gap. On board, only bytes expire, so it came down in the next pass. The ground offered it at once, but expired it only with a timer of at least 200 ms. By the code, a device that accepted sooner made it `delivered`.
- **Fix:** The command that saves the report also expires the stream. Streams for the inbox are unchanged.
- **Test:** `TestEmptyDownlinkStreamThatArrivesAfterItsDeadlineExpiresOnArrival`, `TestRegressionSeeds`.
- **Cost:** None measured.
