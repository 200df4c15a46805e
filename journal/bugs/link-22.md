# link-22: an overlapping uplink-only station halves the uplink

Closed by [the assignment of the uplink](../uplink-assignment.md). The rest of this page predates that.

Status: open without a backhaul. In the expected failure `link-22`, a two-way pass of 7.3 MB carried 3.7 MB beside an uplink-only station that was cut off. Such a station cannot know whether the other one works, and its silence would waste the pass if that has failed.

Found by a model tester of the link. A pass of 9.7 MB carried 5.1 MB.

**Cause.** A station without a downlink cannot hear that another is selected, so both transmitted the same bytes.

**Fix.** The leader's updates tell it to stand by while the spacecraft answers and selects another station.

**Test.** `TestUplinkOnlyStationYieldsToATwoWayOne`.

**Cost.** An additive field. Without a backhaul to either station, both still transmit.
