# plan-9: an uplink-only pass is diagnosed as a broken spacecraft

**Found by** a model tester of the plan and estimates. `route explain` said `no_reply`, `passes` had no free volume, and the report had a fault.

**Cause.** All three expected an answer without a downlink.

**Fix.** They expect none, and name the cause `uplink_only`. The fixture of the shortfall tests had no downlink rate, and now has one.

**Test.** `TestUplinkOnlyContactIsNotSilent`, `TestUplinkOnlyPassExpectsNoReply`, `TestUplinkOnlyPassIsNoFault`.

**Cost.** A new value of two `cause` fields.
