# awaits-3: a NAT rebinding on a long path stalls an unstaged uplink

[Found](awaits-3.md) by a model tester.

**Symptom.** At a round trip of 1.4 s, five new source ports of a station cut an unstaged upload from 9.9 MB to 6.3 MB in 40 s.

**Cause.** The earlier guess was that validation had to go. It takes one round trip, which the station's queue covers. There were three other causes:

1. The gateway found the packets to the old address lost only once a later one was acknowledged, and took that for congestion.
2. The station's subscription lasts 1.5 s. When it expired during the validation, the station dropped its live segments.
3. Each change was validated twice, because a dual-stack listener and the session's socket encode one IPv4 address differently.

**Fix.** At the change of address, the session sends all unacknowledged bytes again, at four times their first rate, and counts no loss. Addresses are compared by value.
Once the old address has been silent for 0.5 s, the probes also carry the urgent class, within three times the bytes from the new address (RFC 9000, section 8). A host that only duplicates packets still gets only pings.

| Step, each with those above it | MB in 40 s, on a loaded machine |
|---|---|
| Before | 6.3 |
| Resend at once | 8.7 to 9.85 in 12 runs. The first run had no pause, and was wrongly taken for the fix. The burst overflowed the relay's socket |
| Pace the resend, before new bytes | 8.2 to 9.85 in 6 runs. No packet was dropped, which showed that the rest was not loss |
| Validate once | 9.2 to 9.9 in 6 runs; 8.6 to 9.4 without the pacing |
| Urgent bytes in the probes | 9.85 to 9.89 in 6 runs, as without a change of address |

**Cost.** Bytes that did reach the old address are sent twice, at most one window for each change. A NAT beside the station loses one more round trip of packets before the gateway can know, which no design avoids.

**Test.** `TestBytesForAFormerAddressArriveWithinARoundTripOfTheChange`, `TestPathProbesCarryEachUrgentByteOnceWithinTheirLimit`, `TestUnvalidatedAddressGetsUrgentBytesOnlyLateAndInProportion`, `TestIPv4AddressIsTheSameAsItsMappedForm`.
