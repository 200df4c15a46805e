# After two overrides, a confirmed revocation had no effect

Found by a model tester of the operator's tools.

- **Symptom.** A second override continued from a gateway that had missed the first, while the station was down. After the first one's survivor returned, `device revoke` exited 0, and all three gateways still accepted the token 20 s later.
- **Cause.** Each override skips 2^20 versions from its own log, so the superseded view had the higher revision. Nodes order views by revision alone: they copied that view, and ignored the committed registry.
- **Fix.** The leader compares its revision with that of its own view and of each gateway's subscription or notice. If one is still higher after a barrier, it commits `SupersededRevision`, which continues above it. A starting gateway's barrier no longer confirms a view above its result. The epoch cannot order the revisions, because a generation has only 28 bits of versions.
- **Tests.** `TestCommittedViewReplacesTheHigherViewOfASupersededOverride`, `TestSupersededRevisionIsSkippedOnlyIfHigherInTheSameGeneration`. On the executables, the three answers went from 200 to 401, after a review of the lost changes.
- **Cost.** A new field of the control command, which is logged only after an override by this release.
- **Limits.** A running gateway serves the superseded view until it reaches the leader. For a station that copies it meanwhile, see [quorum-2](quorum-2.md).
