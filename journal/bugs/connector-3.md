# connector-3: an outage made a repeated pull forget its saved reply

**Found by** a model tester of the file connectors.

**Symptom.** The client's network failed for 35 s just after a repeated pull had started. The payload had removed the file, so this and later repeats failed, although the reply was in custody.

**Cause.** `sendRequest` took any error of `GetStream` for a missing stream, and replaced it in the record.

**Fix.** Made with [ninth-3](ninth-3.md): only `not_found` has that effect, and any other error ends the pull with its record unchanged.

**Test.** `TestRepeatedPullKeepsAStreamThatItCannotLookUp`, which fails if that condition is reverted. On real processes, a repeat after the same outage stores the reply.

**Cost.** None.
