# orbit-1: a large downlink datagram was reported expired, and then delivered

**Found by** a model tester of passes. LOS interrupted a datagram of 60 kB whose device was offline. It got `datagram_expired`, and arrived in the next pass. This was a regression of the events for undeliverable datagrams.

**Cause.** The receiver reported any fragment that it could not pass on, but the sender queues a datagram again until it has sealed the last fragment.

**Fix.** Before reassembly, only a discarded last fragment gives the event. The ports come from the first fragment, whose headers are kept. If only earlier fragments were discarded, the edge reports `incomplete`.

**Test.** `TestDatagramIsReportedExpiredOnlyAtItsLastFragment`.

**Cost.** The event has no ports if the first fragment was passed on, or 64 other datagrams began in between.
