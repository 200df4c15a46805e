# access-14: A revoked token saved and read through a gateway that missed the revocation

Found by a model tester.

**How it showed.** A paused or partitioned gateway saved bytes that were sent 3 s after `token revoke`, returned reply bytes that were produced after it, and answered `GET /v1/fleet` as it resumed.

**Cause.** An append carried no credential. A read asked the leader before it waited, not after. `HasQuorum` is still true when a paused process resumes.

**Fix.** Each append of an API upload carries the token. A read releases only bytes that were saved before the leader last accepted the token. Endpoints that answer from the local view confirm it with a barrier. See [the design](../access-checks.md).

**Test.** `TestRevokedTokenSavesNothingThroughAStaleGateway`, `TestRevokedTokenReadsNoLaterReplyThroughAStaleGateway` and `TestStaleGatewayGivesNoFinalErrorOrWrongValue`.

**Cost.** Small API writes no longer share calls, though they still share log entries. A read at the end of a live reply takes one more call to the leader for each chunk. Both were [timed and reduced later](../write-cost.md#writes-and-live-reads-through-the-api).
