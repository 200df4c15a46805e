# links-3: an uplink-only pass repeats the pass of a station that stays cut off

Status: open. [No sender can avoid it](../unknown-delivery.md#the-bound) without the same loss after a dead station.

- **Found by:** a model, as the remainder of passes-4.
- **Symptom:** The second pass delivers no new byte, after a two-way pass whose station is still silent, or if both stations are cut off. The third continues.
- **Cause:** Only the first station knows what it has delivered, and a spool without a backhaul hears nothing from the leader.
- **Tried:** Presuming the first pass, which caused [links-1](0.4-links-1.md). A code across passes does not help: the test of links-1 needs 300 kB of the pass, and this one's 510 kB, of the 660 that it carries.
- **Test:** `TestUplinkOnlyPassContinuesAfterAStationThatStaysCutOff` and `TestSecondUplinkOnlyPassOfOneOutageContinuesTheFirst` are expected to fail.
