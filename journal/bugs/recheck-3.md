# recheck-3: after two corrections of cluster time, a new listing showed a deleted file

Status: open for a listing that is read only after cluster time has caught up with the job's end. A new listing is then correct.

**Found by** a model tester of the fix of [time-1](time-1.md), of which it is a remainder.

**Cause.** A push between the corrections had a version above its own end time, so it seemed to have ended after the last correction, and after the listing.

**Fix.** An end time in the future also shows that a correction followed the job.

**Test.** `TestVersionsOrderAJobAndAListingAcrossAClockCorrection`.
