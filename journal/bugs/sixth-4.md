# sixth-4: three more causes of a false `delayed` event after an uplink-only pass

**Found by** a model tester of the fix of [fourth-2](fourth-2.md).

**Symptom.** A stream that had arrived at its estimate got the event.

| Trigger | Cause | Fix |
|---|---|---|
| A two-way pass within the uplink-only one | Any ended two-way pass that began later ended the presumption | Its lock must also end later |
| An expedited upload after LOS | It counted toward the stream's position | Streams that no such pass can have carried do not count |
| The operator ends the pass early | The pass's end no longer equalled the logged one | The pass need only begin before the logged end |

**Test.** `TestSlipFromAnUplinkOnlyPassDependsOnTheLockAfterTheRelease`. With separate processes, none of the three gives the event.

**Cost.** That of [sixth-2](sixth-2.md).

**Not changed.** By the code, a more urgent upload that is released during the lock, and exceeds the pass, still gives the event to a stream that arrived before it.
