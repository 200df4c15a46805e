# record-2: a fast uplink-only pass stood by for a slow two-way contact

Found by a model tester of recorded histories. The fix of link-22 made it worse: 0.26 of 5 MB arrived.

**Cause.** The leader silenced an uplink-only station whatever the two rates were.

**Fix.** If the preferred route has no downlink, and is a third faster than all two-way ones, the leader has those yield instead. They resume for good if its bytes stay unconfirmed. The spacecraft times each station's silence by that station's rate; a first attempt without that flapped at 9.6 kbit/s.

**Test.** `TestFasterUplinkOnlyStationTransmitsInAnOverlap`, `TestTwoWayStationResumesIfTheFasterOneIsNotHeard`.

**Cost.** An additive field. If the fast station is not heard, or loses a span, the uplink stalls for up to two timeouts, each 17 s at 2 Mbit/s.
