# connectors-9: a correction of the clock changed earlier events and their `Webhook-Id`

Found by a model tester. **The ID is fixed. The times still move, which is a known issue.**

**Symptom.** After a correction of 3 s, the repeat of an event had another `time` and another `Webhook-Id`, so a receiver processed it twice.

**Cause.** An event is stored in cluster time, and each listing adds the present UTC offset. The ID was a hash of the body. That also gave one ID to two events with equal bodies.

**Fix.** The gateway gives each event an `id`, a hash of stored values only, and `webhook` sends that. No stored format changes.

| Input of the hash | Verdict |
|---|---|
| The body without its times | Two equal refusals would share an ID |
| Shard and sequence | A restore restarts the sequences. A `no_quorum` or `slow_commit` event is listed before its commit, which gives it another shard and sequence |
| Cluster time, with shard and sequence, or with the stored content for those two reasons | Chosen |

**Cost.** One SHA-256 and 44 bytes of JSON for each listed event. An event that 0.4 posted in an unfinished page is repeated once with a new ID. A body in a backlog of 0.4 keeps its ID.

**Open.** `time`, `retry_at` and `estimated_delivery` still follow the present offset. Fixed values need the history of offsets in the registry, which changes a replicated format. That was not attempted.

**Tests.** `TestClockCorrectionKeepsTheWebhookID`, `TestOnlyCopiesOfOneEventShareAnID`, `TestEventIDsAreEqualInEveryRelease` and `TestBodyWithoutAnIDKeepsItsWebhookID`.
`TestClockCorrectionKeepsTheTimeOfAnEvent` is expected to fail. The tester's script now shows equal IDs, and times that differ by 3 s.
