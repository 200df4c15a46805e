# upkeep-2: an override silently undoes a revocation that a station or a `generation` file shows

**Found by** a model tester of the operator's tools. A revoked device's command ran, with no problem in `status`, in two cases: the station that had stored the revocation was down during two overrides, or only a gateway's `generation` file had the change.

**Cause.** A reported change counted as lost only if its version was above the log's last one, but the first override continues 2^20 above the changes that it loses. A gateway's version reached an override only beside a station's log, from one gateway.

**Fix.** A change also counts as lost if the log spans its version without having it. An override awaits every gateway's report, as a restore does, and a running gateway reports the last change that it has seen.
Silent gateways stay awaited after the 5 s, as stations do. That timeout repeats, so that access resumes once a late station has returned the change that a gateway reported.

**Test.** `TestSecondOverrideDoesNotHideAChangeThatTheFirstHasLost`, `TestOverrideDoesNotHideAChangeThatOnlyAGatewayKnows`, `TestRunningGatewayReportsALostChangeAndAccessResumesAfterItsLateReplay`.

**Cost.** The lost gateway never reports, so an override of the control group now suspends access for the whole 5 s. If that gateway returns with a change that no station had, access is suspended for a review.
