# old-L5: datagrams for an offline device or a removed payload were dropped without a report

Found by reading the manual's limits.

**Symptom.** 20 datagrams that had waited for a pass gave neither delivery, an ICMP error nor an event.

**Cause.** Each place that dropped a datagram outside its queue only raised a counter.

**Fix.** Each gives a `datagram_expired` event with a reason (`shard/datagramloss.go`). The edge holds a peer's datagrams until it may transmit and has a session, and asks a silent device for a handshake first (`edge/datagramoutput.go`).
A payload on a socket must be attached. A host that vanishes within 30 s of its last packet, or a payload behind a TUN interface that is off, loses the datagram as any network would: nothing acknowledges one.

**Tests.** `TestDatagramToOfflineDeviceHasOneEvent`, `TestDatagramToDetachedPayloadIsReported`. `TestDatagramToOfflineDeviceIsCounted` now expects `undeliverable_notices` instead of `device_drops`.

**Cost.** One handshake before the first datagram to a silent device, and up to 32 MiB for each host while datagrams wait.
