# orbit-2: a short interruption of an uplink-only pass stopped its live commands until LOS

Status: open without a counter. A command that outlives the next two-way pass waits for it, and so do its customer's other live streams.
Without a downlink, a fade and a restart look the same, and a release after a restart can fail the command ([second-1](second-1.md)).

**Found by** a model tester of passes. After 3 s without a carrier or a backhaul, staged uploads continued and live commands expired. This was a remainder of passes-2.

**Cause.** The end of a route stops live releases until the spacecraft answers, which it cannot do without a downlink.

**Fix.** A station without a downlink waits only if a two-way route can bring that answer, and the spacecraft has no counter. Otherwise it releases when its route returns, as it does at AOS.
The wait never guarded against a second delivery: custody does, by failing a stream that may have reached an earlier boot.

**Test.** `TestLiveCommandPassesAfterAnUplinkOnlyPassIsInterrupted`.

**Cost.** If the interruption was a restart of the spacecraft, a command that is released afterwards is `unconfirmed` at its deadline, where it was `expired`.
