# history-9: a gateway dropped part of a payload's datagram backlog at AOS

Also edge-11. Found by model testers of histories and of the edge.

**Symptom.** Up to a third of 15,000 waiting datagrams vanished, with the device online.

**Cause.** At most 4,096 notices could wait for the lookup of their device's owner, and the link delivers a backlog within one lookup.

**Fix.** The bound is 32 MiB for each device, above a full queue of datagrams that fit one frame. What exceeds it, or finds no owner, has an event ([old-L5](old-L5.md)).
A cached owner would have lost datagrams when a device moves. Afterwards 16,000 of 16,000 arrived in each of 12 passes.

**Test.** `TestDownlinkBacklogWaitsForTheLookupOfItsOwner`.

**Cost.** That memory, during a lookup.
