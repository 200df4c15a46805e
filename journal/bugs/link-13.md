# link-13: consecutive uplink-only passes transmit the same bytes

Status: open. It is fixed for one leader and connected stations.

Found by a model tester of the link. Three passes delivered the volume of one.

**Cause.** Without reports, every spool started at the last reported offset.

**Fix.** The leader tells the next station how far an uplink-only pass got. A station without a downlink transmits the later bytes first, and repeats the others in the time that remains. Commands are always repeated. It stops early enough for the last span's parity.

**Test.** `TestUplinkOnlyPassContinuesAfterThePreviousOne`.

**Cost.** If the earlier pass lost a span, the later bytes are useless until the repeat, which a full pass does not reach. The position is only in the leader's memory: after a change of leader, or a pass without a backhaul, the next pass repeats.
