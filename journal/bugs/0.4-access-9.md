# access-9: A retirement during a failover left connections open

Found by a model tester.

**How it showed.** The payload got no RST, and the stream stayed `active` without an event.

**Cause.** Only the owning edge ended a retired device's connections, and no edge adopts such a device.

**Fix.** The shard's leader detaches each connection of a device without access. See [the design](../access-loss.md).

**Test.** `TestEachLossOfAccessAgainstEachKindOfTraffic`.

**Cost.** Leaders scan their streams when a device is retired or a session expires, and not only at a revocation.
