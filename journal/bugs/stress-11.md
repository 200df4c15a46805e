# stress-11: an upload that was saved whole got a `refused` event

**Found by** a model tester of full queues. It happened when an upload with `expected_bytes` finished in a full queue.

**Cause.** The leader logged a refusal whenever a writer's credit ended.

**Fix.** It logs none at the expected length, unless the sender's gateway reports that it has more bytes.

**Test.** `TestUploadOfKnownLengthIsRefusedOnlyItsSurplus` (shard).

**Cost.** A flag in a call between gateways.
