# time-1: after a correction of cluster time, a push is superseded by an earlier one

**Found by** the model that fixed passes-1, by reading, and reproduced with separate processes. For as long as the clocks' error, a push of a path that had been pushed under the wrong time ended `superseded`, a deletion left the file, and `file list` ignored the payload's new answers.

**Cause.** A job's version was cluster time, and the agent keeps the highest version of each path. A stored listing was replaced only by a later one.

**Fix.** A job's version is also above that of the latest job on each of its targets. A listing whose time is in the future is replaced. With only that, a new listing still showed a deleted file, because its push seemed to have ended later; versions now decide where they contradict the times. The timestamps of passes-4 were rejected as versions: they lead cluster time after any reboot of all gateways, which would supersede the pushes of a 73b1aa6 client.

**Test.** `TestJobsAfterAClockCorrectionSupersedeEarlierOnes`, `TestListingReplacesOneFromBeforeAClockCorrection`, `TestVersionsOrderAJobAndAListingAcrossAClockCorrection`.

**Cost.** One more request for each target of a push. Until cluster time has caught up, `created_at` stays just after that of the last job under the wrong time. A push from a 73b1aa6 client keeps the bug.
