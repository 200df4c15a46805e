# A cancelled stream got no outcome after a shutdown without a counter

- **Found by:** the simulator, with seeds 1000000072191 and 1000000072345. Seed 1000000072455 was reported with the same symptom, but passed before the fix.
- **Symptom:** The stream stayed `unconfirmed`.
- **Cause:** The next boot proved that it never had the stream, so the ground might open it again. Its report then differed only in the Spec, which the link did not count as a change, and a cut stream has no bytes that would carry it.
- **Fix:** A report that regains its Spec is sent at once.
- **Test:** `TestRegressionSeeds`.
- **Cost:** None.
