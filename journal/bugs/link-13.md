# link-13: consecutive uplink-only passes transmit the same bytes

Closed by [the table of bytes in flight](../uplink-in-flight.md). The rest of this page predates that.

Status: open. After an uplink-only pass without a backhaul, the next one still repeats it. The ground cannot tell whether that station transmitted or was dead, and in the second case continuing would deliver nothing at all.
While the station stays silent, no order serves both cases: a live one calls for the later bytes, a dead one for the earlier, and a backlog leaves no time for both.
The ground could ask a station that has returned, but that discards its spool at LOS, and would need a new message with its last positions. That was not tried.

Found by a model tester of the link. Three passes delivered the volume of one.

**Cause.** Without reports, every spool started at the last reported offset.

**Fix.** The leader commits how far an uplink-only pass got, and tells the next station. A station without a downlink transmits the later bytes first, and repeats the others in the time that remains. Commands are always repeated. It stops early enough for the last span's parity.

**Test.** `TestUplinkOnlyPassContinuesAfterThePreviousOne`, `TestNewLeaderContinuesAfterAnUplinkOnlyPass`.

**Cost.** A new command. If the earlier pass lost a span, the later bytes are useless until the repeat, which a full pass does not reach.
