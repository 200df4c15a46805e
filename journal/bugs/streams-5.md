# streams-5: a station with heavy loss halved the uplink of a healthy overlapping one

**Found by** a model tester of streams.

**Symptom.** One of two two-way stations lost 90 % of its frames, and an admitted upload of 7.5 MB missed the pass.

**Cause.** The selection ignored loss, so the lossy station kept its turn while it was heard. Once replaced, it kept sending repairs at its full rate into the shared receiver.

**Fix.** The spacecraft samples each hop's loss from its frame numbers. If the best of a station's last three delivery ratios is below 75 % of the other's worst, its rate is discounted accordingly.
Each acknowledgement tells a station that it is not selected. After 0.5 s of that, its bulk lane gets 1/32 of the time, unless a recall waits for those blocks.

**Failed attempts.** In virtual time:

- Comparing the better of two samples of each station caused handovers by noise. With 60 % loss at both, utilization fell from 0.39 to 0.30. It is now 0.39.
- Limiting the lane when a feedback message revoked the selection left utilization at 0.5 with 90 % loss. That message is in an ordered lane, behind the repairs of all earlier feedback.

**Test.** `TestLossyStationYieldsToABetterOne`. Utilization at 40, 60 and 90 % loss was 0.60, 0.38 to 0.40, and 0.28 to 0.49; it is 0.99, 0.96 to 0.98, and 0.95. With separate processes, 1.1 MB arrived before, and all 7.5 MB after.

**Cost.** An additive hop chunk; both ends must be upgraded. A station that gets its turn back first finishes its obsolete repairs, which cost 1.7 to 3.5 s of bulk airtime after 90 % loss.
