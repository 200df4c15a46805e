# imagery-1: a store that rejected uploads lost files and crashed gateways

Found by a model tester.

**Symptom.** A store answered each PUT with 403 before it had read the body. 48 of 456 files were deleted on board and were nowhere on the ground, and gateways panicked 5 times. MinIO with a quota lost 112.

**Cause.** `net/http` reads a request's body on its own goroutine, which outlasts an early response. That body was the stream's decoder, which the collector drained and closed meanwhile. The race looked like a truncated stream, and the forwarder's discard of that confirmed it to the agent.

**Fix.** Three invariants, each of which alone prevents the loss:

- No read of a body outlasts its request. `revokingTransport` enforces that below the S3 client, so it also covers the client's own repeats, which rewind a buffered body under the earlier attempt. A success with an unread body is an error.
- Only a stream's own bytes discard it. `confirmIncompleteCopy` reads it again without a destination, and a source that ends early without an error has failed.
- The forwarder confirms only what the bucket has, and leaves discards to the exporter.

Buffering every body would also have ended the race, but costs the memory and the MD5 that [direct export](../direct-export.md) removed.

**Test.** `TestFailureOfAnyRequestOfTheForwarderLosesNoFile`, `TestNoReadOfABodyOutlastsItsRequest`, `TestOnlyItsOwnBytesDiscardAStream`.

**Cost.** A copy that the agent did not complete is read twice, and goes through the replicas.
