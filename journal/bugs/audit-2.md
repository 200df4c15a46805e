# audit-2: a gateway delivered a payload's bytes after their deadline

Status: fixed. [Read deadlines](../read-deadlines.md) has the last part.

**Found by** `TestAuditOfPromises` with seed 42 and a duration of 4 minutes, once it checked the last byte ([old-53](old-53.md)). 733a6d77 fails that run with two such flows too.

**Symptom.** Bytes with a lifetime of 15 s reached the device 5.7 and 8.5 s late. The outcomes were true: `delivered`, and `expired` with those bytes in doubt.

**Cause.** Only a committed cut stopped a delivery. The record's times suggest one path for each flow, and tests reproduce both:
1. The edge did not know the deadline. While its shard had no leader, its TCP kept transmitting.
2. The leader made overdue bytes readable at once, but proposes their cut only after 200 ms. They arrived from a restarted spacecraft, which has no clock until the pass begins.

**Fix.** The status carries a deadline, at first that of the last readable byte. After it, the connection sends only probes, whose answer still shows what arrived in time.
The edge never cuts the stream itself, so that one decision stays in the log. The leader postpones overdue bytes on the ground and on board, as it did only after a spacecraft's restart.

With separate processes, a device's packets were dropped, and the gateways were partitioned until after the deadline. 733a6d77 delivered bytes 7 s late. Now the device gets none, and with a longer lifetime it gets them.
Two scripts for the second path, with a restart of the spacecraft or of all gateways, did not hit its 200 ms on 733a6d77.

**Test.** `TestGatewayTransmitsNoOverdueBytesWithoutACut`, `TestExpiredBytesAreReplacedByProbes`, `TestStatusHasTheDeadlineOfTheLastReadableByte`, `TestBytesThatArriveOverdueAreNeverReadable`.

**Cost.** Two integers at the end of a status message, which earlier releases skip.

**Reads through the API** checked only the committed cut. With commits delayed by 2 s, `TestOverdueReplyIsUnreadableBeforeItsExpiryCommits` read 262,144 overdue bytes.
A read on any replica now waits while the oldest byte is overdue. It does not fail at once, because an acknowledgement can still precede the expiry in the log (`TestReadContinuesIfOverdueBytesWereAcknowledgedInTime`).
Separate processes never showed it: overdue reads returned nothing both with partitioned gateways and with each gateway's fsync delayed by 12 s.

**The audit's other six flows** were uploads that got one byte of their trickle after a restart. No spacecraft without a clock can tell that such a byte is late, and withholding it fails uploads that are in time ([recheck-2](recheck-2.md)).
The guarantees allow it, so the audit's rule was wrong. It now accepts exactly that trickle (`TestOnlyATrickleWithoutAClockMayBeLate`).

## Three further paths

The first was known. The model that fixed it found the second in a control run, and the third by looking for other packet queues.

| Path | Before, with separate processes | After | Test |
|---|---|---|---|
| Without a leader, earlier bytes had the deadline of the last one | Bytes with a lifetime of 20 s arrived after 25.1 s | None arrived, but that fix is undone | `overdue_bytes_without_leader.py`, an expected failure |
| A gateway without a quorum withheld packets, and sent them when it returned | A lifetime of 8 s, and 13.6 to 14.2 s, in 3 of 3 runs | None in 3 runs | `TestWithheldBytesAreNotSentAfterTheirDeadline` |
| Packets waited for the handshake of a device that was unreachable for over 3 minutes | A lifetime of 5 s, and 11.3 and 11.7 s, in 2 of 3 runs | None in 5 runs | `TestExpiredPacketIsNotSentAfterAHandshake` |

**Fix.** The status carried the deadline of the oldest byte whose delivery was not committed, and it suspended all bytes. A list of every mark was not built, since a stream can have thousands.
Both queues ask `Stack.IsPacketExpired` before they send (`TestOnlyPacketsWithUnacknowledgedBytesExpire`). It does not cover datagrams.

**Cost.** If the oldest bytes are delivered while there is no leader, later ones pause from that deadline until a leader commits the progress. They then arrived in 5 of 5 runs.
A queued packet whose connection is locked at that instant is dropped, and retransmitted.

**Open again.** That pause lost bytes before their deadline ([deadlines-1](deadlines-1.md)), so the fix of the first path is undone. Both queues keep their check, with the deadline of the last readable byte.
