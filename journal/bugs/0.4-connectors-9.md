# connectors-9: a correction of the clock changed earlier events and their `Webhook-Id`

Found by a model tester.

**Symptom.** After a correction of 3 s, the repeat of an event had another `time` and another `Webhook-Id`, so a receiver processed it twice.

**Cause.** An event is stored in cluster time, and each listing adds the present UTC offset. The ID was a hash of the body. That also gave one ID to two events with equal bodies.

**Fix.** The gateway gives each event an `id`, a hash of stored values only, and `webhook` sends that.

| Input of the hash | Verdict |
|---|---|
| The body without its times | Two equal refusals would share an ID |
| Shard and sequence | A restore restarts the sequences. A `no_quorum` or `slow_commit` event is listed before its commit, which gives it another shard and sequence |
| Cluster time, with shard and sequence, or with the stored content for those two reasons | Chosen |

**Cost.** One SHA-256 and 44 bytes of JSON for each listed event. An event that 0.4 posted in an unfinished page is repeated once with a new ID. A body in a backlog of 0.4 keeps its ID.

**The times.** The registry keeps the last 1,024 replaced offsets, and an event's `time`, `retry_at` and `estimated_delivery` take the offset of its own time. A correction is recorded only once no gateway runs 0.4.
An offset in each event would have changed the log and the history, and differed between replicas. An event that is listed while a correction is being committed can still move once.
Streams and jobs keep the present offset, because their deadlines lie ahead.

**Tests.** `TestClockCorrectionKeepsTheWebhookID`, `TestOnlyCopiesOfOneEventShareAnID`, `TestEventIDsAreEqualInEveryRelease` and `TestBodyWithoutAnIDKeepsItsWebhookID`.
For the times, `TestClockCorrectionKeepsTheTimeOfAnEvent` and `TestEachGatewayKnowsTheUTCOffsetOfAPastTime`.
