# pages-2: read errors made a single gateway discard intact streams

**Found by** a model tester of the documentation. A regression of the fix of storage-14.

**Symptom.** After 10 s of EIO during a pass, five intact commands were `failed (data_lost)`, and their bytes were freed.

**Cause.** An EIO counted like a checksum mismatch, so it gave `ErrPayloadLost`, and the shard committed `LosePayload`.

**Fix.** On a gateway, only a checksum mismatch or a missing or truncated segment counts towards `ErrPayloadLost`. Any other failed read is repeated, and still repaired from a peer. So does a spacecraft, since [ledger-4](ledger-4.md).

**Test.** `TestPayloadIsNotLostAfterAnIOErrorOnEveryReplica`.

**Cost.** If a payload's only copy stays unreadable, its stream waits until it is cancelled or expires, and so does a new replica. A history batch in that state delays keyed opens.

## The wait blocked other streams

**Symptom.** Behind an unreadable upload of 4 MB, another engineer's upload stayed `queued` for 25 s of a pass, until the errors ended. `status` showed no cause.

**Cause.** As in [fourth-1](fourth-1.md), released bytes that never left filled the horizon of their class.

**Fix.** They no longer count on the ground either (`link/unreadable.go`). The unreleased streams that must connect after an unreadable opening stay unreleased, so that none of them can end in doubt.
`status` warns with `stream_unreadable`, and names the stream to cancel.

**Test.** `TestUnreadableUplinkStreamsBlockOnlyTheirSuccessors`. On the executables, the other engineer's upload arrived 1.9 s into the pass. So did, during the errors, the same engineer's upload behind a stream that was unreadable only after its opening.
The waiting streams arrived once and in order after the errors, and a successor did after a cancellation. With the errors on board, another engineer's command took 0.1 s.

**Status.** A limit, by a second reader, for the later streams of the same engineer, payload and priority if the opening itself is unreadable. `status` does not show read errors on board.
Failing the stream is the first bug, because an EIO does not say whether it will last. Skipping it breaks the order of connections.
Connecting it without its bytes would keep that order, but was rejected without a trial: a short EIO would then make commands run out of order, and a server's read timeout would fail an intact stream.
