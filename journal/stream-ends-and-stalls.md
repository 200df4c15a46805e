# Stream ends and stalled uploads

Independent bugs of release 0.3, at the two places where the edge must guess: how a connection ended, and whether a server will wait.

## Ends

**A FIN without an ACK** ([edge-1](bugs/edge-1.md)). A socket that was closed and deleted sends the same segments as one whose RST was lost. `failed` would be false for every download across a gap, and plain `delivered` is false for the other.
The outcome is now `delivered` with `is_fin_unconfirmed`, in both directions. A new state would break programs that wait for an outcome.
The first version gave it as a `reason`, which an earlier tester's script took for a failure in three of four complete downloads.
`--after` counts it as delivered, since the receiver has every byte and has finished its reply. Tests: `TestDeliveredUploadSaysWhetherItsFINWasAcknowledged`, `TestDeliveredStreamOfAPayloadSaysWhetherItsFINWasAcknowledged`.

**A false `abandoned`** ([logout-4](bugs/logout-4.md)). The rule counted bytes whose receipt was only late. For a complete API upload it now counts those that are not on board, which the spacecraft reports before it delivers them.
Deferring the event until LOS was not built: it needs a stored flag and a trigger, and takes away the chance to cancel a large upload in its pass. None of 45 sessions was abandoned, against 1 of 45.
Test: `TestWholeUploadOnBoardIsNotAbandonedForALateReceipt`.

**A FIN that a SYN cookie validates.** After a lost RST, a FIN without bytes opened a second connection, also at its first transmission. So delaying only retransmissions until the cookie expires would miss half, and cost two minutes.
Padding makes Linux answer `close` with a RST. An older ACK number fails the cookie, but RFC 5961 lets a receiver drop such a segment; it was not tried.
Each transmission now follows the answer to a probe, which a listener resets. That costs one round trip where the two offsets are within 8 bytes. Test: `TestLinuxListenerDoesNotAcceptAFINAsANewConnection`.

## Stalls

**Invariant.** An upload is connected only if the spacecraft can keep its server waiting, or the order of connections requires it.

**A full disk** ([slips-1](bugs/slips-1.md)). With under 1 MiB really free, only whole commands of up to 4 KiB are connected. Two narrower rules failed the bug's script: the stream is not yet paused when it is offered,
and an upload that starts in a pass is known on board as empty. Cost: a waiting upload or session holds up its engineer's later streams of that priority, so a command that frees space must then be `expedited`.
Test: `TestUploadIsNotOfferedWhileTheDiskCannotHoldItsOpening`.

**A missed pass** ([longgap-6](bugs/longgap-6.md)). An upload that waits behind others had 512 bytes to trickle, for 170 minutes.

| Option | Result |
|---|---|
| A second refill for every waiting upload | Bulk uploads took 20,480 bytes each ahead of a command, and an overlap's utilization fell to 0.55. Two tests failed |
| **Connect it only with its lifetime's trickle on board**, or when a later stream waits for it | No airtime. It does not help an upload that was connected while it was empty |
| **One more refill for such an upload** | 4 KiB once, for 25 hours |
| **Hold all bytes after the headers**, up to the lifetime's, instead of a 32nd | Needed by both. Up to 13 kB of a paused upload reach the server a pass later, which before happened only from 415 kB on |

With the last three, the bug's server heard nothing for at most 2 s of a doubled gap. Tests: `TestWaitingUploadIsOfferedOnlyWithItsTrickleOrForASuccessor`, `TestQueuedUploadIsRefilledForEachBacklogAndPass`, `TestHeldBytesOutlastMissedPasses`.

## Limits

- **A server can time out an upload that has nothing to hold** ([history-20](bugs/history-20.md)). A sender that pauses at LOS looks like one that has finished its request, and holding its last bytes would delay every such request by a gap.
  The same holds for a disk that fills after the connection, and for an upload that a later stream forces to connect: more bytes for it would come out of older streams' passes. The stream ends `failed`, with exact counts, and its undelivered bytes stay readable.
- **A listener with SYN cookies can see an empty connection** if its reset crosses the FIN. Any TCP client causes that, and no byte is repeated.
- **A handshake that is unanswered for 3 s is overtaken** ([old-41](bugs/old-41.md)). The promise is the order in which streams were saved, and it has saved nothing. Waiting cost 90 s, and a reset would fail a live connection while the later command still ran.
- **A stream that waits for its `--after` is overtaken** ([witness-1](bugs/witness-1.md)). Its sender asked for that wait, and `stream show` names it. Holding later streams would let them expire beside a usable link. A chain of `--after` gives any order.

## Changed tests

| Test | Change | Why it is as strict |
|---|---|---|
| `TestHeldBytesOutlastMissedPasses`, `TestPausedUploadIsHeldBackAndTrickled`, the restart test in `edge/cut_test.go` | Expect more held bytes. The trickled upload has 5,000 bytes | The counts are still exact, and 1,416 bytes are trickled instead of 512 |
| `TestQueuedUploadIsRefilledForEachBacklogAndPass` | Expects 8 KiB in the first pass | Its upper bound is unchanged |
| `TestSessionWhoseReplyPrecedesItsReceiptIsNotAbandoned` | Its large upload is not on board | That case still expects the event. On board, it is logout-4 |

## Second reading

By a model that wrote none of this. It read the fixes of the stalls and of the SYN cookie, and wrote no new script for them.

- The changed tests are as strict. `is_fin_unconfirmed` is a true outcome, and the earlier tester's script of four complete downloads holds unchanged.
- The four limits are fair trades: each loses no saved byte, and ends in a true state.
- With under 1 MiB free, a request that sends no FIN before its reply, such as curl's, also waits. `status` shows the cause, and `send` still reaches the server.
