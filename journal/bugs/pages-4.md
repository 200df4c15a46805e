# pages-4: a damaged payload blocked a single gateway's shard once gateways were added

**Found by** a model tester of the documentation. A gap in the fix of storage-14.

**Symptom.** The second gateway never caught up, and the damaged stream and three intact ones stayed `active`.

**Cause.** A snapshot needed every payload. The payload counted as lost only once every member had reported damage, and a member without it did not answer.

**Fix.** A member that has not received the entry answers that it has no copy. A snapshot carries zeros for a lost payload, which the receiver stores with the original's checksum, as one more damaged copy.

**Test.** `TestSnapshotTransfersALostPayloadAsDamaged`.

**Cost.** A snapshot's part with a lost payload waits for one attempt to repair it.
