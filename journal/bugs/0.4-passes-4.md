# passes-4: an uplink-only pass repeats a two-way pass without a backhaul

- **Found by:** a model tester, on release 0.4.
- **Symptom:** The cut-off station delivered 589 of 850 kB. The next pass added one byte, and the file expired.
- **Cause:** Only a one-way contact was presumed to have carried its volume.
- **Fix:** The station reports the spacecraft's feedback when its backhaul returns. A first fix also presumed the pass until then, which caused [links-1](0.4-links-1.md). See [the design](../uplink-in-flight.md#one-account-for-all-streams).
- **Test:** `TestEachPassOfASequenceCarriesItsVolumeAsEstimated`.
- **Remaining:** [links-3](0.4-links-3.md), while the station stays cut off.
