# kernel-3: an admitted upload was held for a two-way pass that could not carry it

**Found by** a model tester of the core. The fix of [second-1](second-1.md) caused it.

**Symptom.** Without a counter, after a 2 s loss of lock, an uplink-only pass stayed idle. An upload whose deadline was just after the next two-way AOS expired with 69,120 of 2,000,000 bytes.

**Cause.** `listHeldCustomers` compared a deadline with that AOS only.

**Fix.** It compares the deadline with the planned arrival of the whole backlog, or for a small stream of all small streams.
The estimate starts 3 s after the AOS, adds a quarter to the bytes, and omits unreachable stations.

**Test.** `TestInterruptedUplinkOnlyPassCarriesWhatTheNextTwoWayPassCannot`, `TestInterruptedUplinkOnlyPassHoldsNoCommandForAnUnreachableStation`.
With separate processes, the upload is delivered, and so are three commands that were saved while the spacecraft was down.

**Cost.** If the interruption was a restart, a stream that is now released can fail. A stream that can wait still holds its customer's others ([orbit-2](orbit-2.md)).
