# second-3: a returning gateway suspended access for a change that was already reviewed

**Found by** a model tester of the fix of [upkeep-2](upkeep-2.md), which caused it.

**Symptom.** An operator reviewed a lost change, and a second override lost nothing. When the lost gateway returned, every credential was refused until another review.

**Cause.** Each override awaits every gateway again, and nothing recorded what a review had covered.

**Fix.** The registry stores the version of each lost change that led to a review after an override. A gateway that reports exactly that version suspends nothing.
A station's sealed change is never exempt, because two overrides from the same state reuse versions. A restore clears the list.

**Failed attempt.** Storing only the highest reviewed version also hid earlier lost changes that nobody had reported, and a station's change with a reused version.

**Test.** `TestReviewedChangeNeedsNoReviewAfterAnotherOverride`, `TestReviewCoversOnlyTheReportedChange`, `TestReviewDoesNotCoverAStationsChangeWithAReusedVersion`.
On three real gateways, a valid token got 503 after the return, and now gets 200. Without the review it still gets 503.

**Cost.** One stored list. A gateway reports only a version, so it cannot reveal another lost change that has exactly a reviewed one's version.

**Open** (the expected failure `second-3`). After four overrides, three of them from one machine snapshot, a revoked token got 200 although the gateway that stored its revocation had returned. With another version it got 503.
A fix needs a digest of the change in the `generation` file, the report and the stored list. It was not attempted.
