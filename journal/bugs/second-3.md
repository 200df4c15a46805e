# second-3: a returning gateway suspended access for a change that was already reviewed

**Found by** a model tester of the fix of [upkeep-2](upkeep-2.md), which caused it.

**Symptom.** An operator reviewed a lost change, and a second override lost nothing. When the lost gateway returned, every credential was refused until another review.

**Cause.** Each override awaits every gateway again, and nothing recorded what a review had covered.

**Fix.** The registry stores the version of each lost change that led to a review after an override. A gateway that reports exactly that version suspends nothing.
A station's sealed change is never exempt, because two overrides from the same state reuse versions. A restore clears the list.

**Failed attempt.** Storing only the highest reviewed version also hid earlier lost changes that nobody had reported, and a station's change with a reused version.

**Test.** `TestReviewedChangeNeedsNoReviewAfterAnotherOverride`, `TestReviewCoversOnlyTheReportedChange`, `TestReviewDoesNotCoverAStationsChangeWithAReusedVersion`.
On three real gateways, a valid token got 503 after the return, and now gets 200. Without the review it still gets 503.

**Cost.** One stored list.

**Second bug.** A gateway reported only a version. After four overrides, three of them from one machine snapshot, a revoked token got 200 although the gateway that stored its revocation had returned.
A station's replayed change with the same version hid a gateway's change too.

**Second fix.** The `generation` file and the report have a digest of the change. From recovery revision 3, the registry keeps the reported and the reviewed changes by version and digest, and checks all reports again after each replay.
With separate processes, that token now gets 503. `TestReviewCoversAGatewaysChangeOnlyIfItsDigestIsEqual` and `TestReplayCoversAGatewaysChangeOnlyIfItsDigestIsEqual` fail without the check.

It costs two more stored lists. A review from before revision 3 has no digest, so its change can need another review. A gateway that has not caught up since its upgrade reports only a version.
