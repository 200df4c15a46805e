# resumed-3: an interrupted deletion leaves an empty stream without a job

This page describes release 0.3. [A later decision](../unused-streams.md) closes what it leaves open.

Found by a model tester of resumed file transfers. It is a regression of the change that refuses a deletion whose stream is refused.

**Symptom.** After SIGINT of `file delete`, `stream list --pending` had an `active` stream whose job did not exist.

**Cause.** `createDeletion` opened the stream and then saved the job, both with the request's context. `StartAttempt` had the same order for the stream of a push.

**Fix.** Both steps may continue for 5 s after the client has disconnected, which gives the state of an interruption just after the response.
A cancellation of the stream would be wrong: the record may have committed, and a repeated request gets the same stream by its key.

**Test.** `TestInterruptedRequestRecordsItsStream`. On real processes, 200 timed interruptions left 23 streams before, and none in two runs after.

**Cost.** None measured.

**Open** (`files/killed_gateway_leaves_empty_stream.py`). The empty stream still lasts until it expires if the gateway dies or loses its quorum between the two steps, and the client also stops repeating the request.
With 32 concurrent clients, SIGKILL left 2 such streams (1 run). Their requests were not confirmed, and no fix was attempted.
