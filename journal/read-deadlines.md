# Read deadlines

**Problem.** While a shard had no leader, the edge knew one deadline for a stream. With that of the last byte it delivered overdue bytes ([audit-2](bugs/audit-2.md)).
With that of the oldest it suspended timely ones ([deadlines-1](bugs/deadlines-1.md)). In both cases the next leader lacked the ACKs that the edge had got, and cut a stream whose bytes had arrived in time.

**Invariant.** The edge transmits nothing while its oldest unacknowledged byte is overdue, and the ground asks the edge before it cuts a connection for bytes in its custody.

**Marks.** The status has the marks of the oldest undelivered bytes: for each, the earlier of the ground's and the spacecraft's deadline. One function replaces the separate rules of the ground and the spacecraft.
It has at most eight, and the last covers all later bytes. A list of all marks was rejected by reasoning: a backlog can have thousands, and every commit sends a status.
Too few marks only suspend bytes until a leader has committed the progress.

**The cut.** The first expiry records `Inbound.OverdueAt` instead of cutting, and the bytes are unreadable meanwhile. The edge waits 1 s for a last ACK, and answers with its progress. The stream is cut if the byte is still missing, or after 10 s without an answer.

| Option (only the last was built) | Verdict |
|---|---|
| A new leader delays its `Expire` commands | One command covers a whole queue, so unrelated streams and datagrams would expire late |
| A fixed delay after the deadline | An outage can be longer than any delay |
| The edge alone cuts | A stream without an edge would keep its bytes for ever |
| A committed request, with a timeout | Chosen. It also covers a takeover, and the 250 ms for which an edge collects progress |

**Result**, with separate processes and a lifetime of 20 s.

| Case | Before | After |
|---|---|---|
| The device returns after 24 s, while there is no leader | Overdue bytes arrived (2 of 3 earlier runs) | None in 2 runs |
| The device has all bytes in time, a leader is elected after 30 s, and one gateway returns 3 s later | With marks alone, cut in 1 of 3 runs, one for each choice of that gateway | Not cut in 5 runs, 3 with that choice |

In a sixth run the set-up failed, because the device did not get the bytes within 9 s of its return. That was before any deadline, and was not traced.

**Cost.** The event and the RST of an expired reply on an open connection come 1 s later, or 10 s without an edge. A status is 120 bytes larger in memory.

**Limit.** If the edge's gateway stays cut off for those 10 s and no other takes the device over, no node with a quorum can know what arrived. A longer wait only moves that bound.
Bytes that only passed through a lost leader's memory are still in the spacecraft's custody, and its report of their expiry cuts the stream if it precedes the edge's progress.
Both outcomes count those bytes as in doubt.

**Changed tests.**

| Test | Change |
|---|---|
| `TestStatusHasTheDeadlineOfTheLastReadableByte` | It required the bug. `TestStatusHasTheDeadlineOfEachReadableByte` checks the first and last byte of each mark |
| `TestBytesThatArriveOverdueAreNeverReadable` | Runs 1 s longer, for the edge's answer, with the same checks |
| `TestExpiredReplyResetsThePayloadBeforeTheClientIsDetached` | Adds that answer, with the same check |
| `TestP5ConnectionThatIsRebuiltAfterItsDeadlineGetsNoBytes` | Requires overdue, and so unreadable, bytes at the attachment, and the same cut after an answer that lacks one byte |

## Second reading

By a model that wrote none of this. A payload made 11 writes to a device that was cut off, and each gateway in turn was killed around their first deadline.
If the device returned in time, it got every byte and the stream continued, in three of three runs. If it returned 2.5 s late, it got none and a RST, in three of three.
The changed tests are as strict. The limit is unavoidable, and its bytes are reported in doubt.
