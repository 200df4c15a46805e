# orbit-2: a short interruption of an uplink-only pass stopped its live commands until LOS

**Found by** a model tester of passes. After 3 s without a carrier or a backhaul, staged uploads continued and live commands expired. This was a remainder of passes-2.

**Cause.** The end of a route stops live releases until the spacecraft answers, which it cannot do without a downlink.

**Fix.** A station without a downlink waits only if a two-way route can bring that answer, and the spacecraft has no counter. Otherwise it releases when its route returns, as it does at AOS.
The wait never guarded against a second delivery: custody does, by failing a stream that may have reached an earlier boot.

**Test.** `TestLiveCommandPassesAfterAnUplinkOnlyPassIsInterrupted`.

**Cost.** If the interruption was a restart of the spacecraft, a command that is released afterwards is `unconfirmed` at its deadline, where it was `expired`.
