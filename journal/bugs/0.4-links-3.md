# links-3: an uplink-only pass repeats the pass of a station that stays cut off

Status: open.

- **Found by:** a model, as the remainder of passes-4.
- **Symptom:** The second pass delivers no new byte, after a two-way pass whose station is still silent, or if both stations are cut off.
- **Cause:** Only the first station knows what it has delivered, and a spool without a backhaul hears nothing from the leader.
- **Tried:** Presuming the first pass, which caused [links-1](0.4-links-1.md). A code across passes would serve both cases, as for [passes-12](0.4-passes-12.md).
- **Test:** `TestUplinkOnlyPassContinuesAfterAStationThatStaysCutOff` and `TestSecondUplinkOnlyPassOfOneOutageContinuesTheFirst` are expected to fail.
