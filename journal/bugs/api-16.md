# api-16: SIGINT during an open left the stream open

**Found by** a model tester of the API. The payload's connection stayed open until the idle timeout of 72 hours.

**Cause.** The client returned without the ID that it needed to abort.

**Fix.** `OpenStream` waits up to 2 s beyond its context for the answer, and aborts an unkeyed stream. Without an answer it reports `outcome_unknown`.

**Test.** `TestInterruptedOpenLeavesNoStream` (client).

**Cost.** An interrupted open can return up to 4 s later.
