# pages-2: read errors made a single gateway discard intact streams

**Found by** a model tester of the documentation. A regression of the fix of storage-14.

**Symptom.** After 10 s of EIO during a pass, five intact commands were `failed (data_lost)`, and their bytes were freed.

**Cause.** An EIO counted like a checksum mismatch, so it gave `ErrPayloadLost`, and the shard committed `LosePayload`.

**Fix.** On a gateway, only a checksum mismatch or a missing or truncated segment counts towards `ErrPayloadLost`. Any other failed read is repeated, and still repaired from a peer. So does a spacecraft, since [ledger-4](ledger-4.md).

**Test.** `TestPayloadIsNotLostAfterAnIOErrorOnEveryReplica`.

**Cost.** If a payload's only copy stays unreadable, its stream and those behind it wait until it is cancelled or expires, and so does a new replica. A history batch in that state delays keyed opens.

**Status.** That wait is open, and has a script. Failing the stream is the bug above, because an EIO does not say whether it will last. Sending the later streams first was not attempted.
