# passes-4: an uplink-only pass repeats a two-way pass without a backhaul

- **Found by:** a model tester, on release 0.4.
- **Symptom:** The cut-off station delivered 589 of 850 kB. The next pass added one byte, and the file expired.
- **Cause:** Only a one-way contact was presumed to have carried its volume.
- **Fix:** A two-way contact is presumed too, and the station replaces the presumption with the spacecraft's feedback when its backhaul returns. See [the design](../uplink-in-flight.md#one-account-for-all-streams).
- **Test:** `TestEachPassOfASequenceCarriesItsVolumeAsEstimated`, `TestUplinkOnlyPassContinuesAfterAStationThatStaysCutOff`.
- **Cost:** While a dead station stays silent, an uplink-only pass sends the later bytes first. They wait on board for the earlier ones.
