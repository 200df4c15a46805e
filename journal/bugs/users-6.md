# users-6: parts that were copied to the next bucket late were ignored

**Found by** a model tester of the clients.

**Symptom.** After `bucket remove`, `bucket set` and the arrival of the last part, a copy of `.passvpn-parts` had no effect until the next outbox file.

**Cause.** The exporter listed that directory only when the inbox's waiting parts changed.

**Fix.** It also lists it every 30 s while a file is incomplete.

**Test.** `TestPartsThatAreCopiedToTheBucketAreFound`.

**Cost.** One listing in 30 s for each such inbox.

## An empty inbox

**Cause.** An empty inbox had no exporter, so a file whose later parts had all moved too waited for the next large outbox file.

**Fix.** Before it moves a part, the exporter saves a pending record, for which every leader runs it. It clears the record once the bucket has no part that is needed.

**Test.** `TestCopiedPartsCompleteAFileWhoseOtherPartsHaveLeftTheInbox`, on real processes.

**Cost.** Two writes for each such file. The listing in every 30 s continues until the file is complete, or its parts are deleted. Parts that an earlier release has moved have no record, and neither has a restored cluster.
