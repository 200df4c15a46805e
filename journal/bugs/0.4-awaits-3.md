# awaits-3: a NAT rebinding on a long path stalls an unstaged uplink

[Found](awaits-3.md) by a model tester.

**Symptom.** At a round trip of 1.4 s, five new source ports of a station cut an unstaged upload from 9.9 MB to 6.3 MB in 40 s.

**Cause.** The earlier guess was that validation had to go. It takes only one round trip, which the station's queue covers. The rest was loss detection: the gateway found the packets to the old address lost only once a later one was acknowledged, and then took that for congestion.

**Fix.** At the change of address, the session sends all unacknowledged bytes again, and counts no loss. An unvalidated address still gets only pings. The same run then delivers 9.85 MB, with no second below 225 kB.

**Cost.** Bytes that did reach the old address are sent twice, at most one window for each change. The repeat is paced like any other backlog, so it can overflow a short queue: with 2.8 s lost in both directions, a simulated path of 20 Mbit/s dropped part of it.
A NAT beside the station loses one more round trip of packets before the gateway can know, which no design avoids.

**Test.** `TestBytesForAFormerAddressArriveOneDelayAfterTheChange`.
