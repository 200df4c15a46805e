# recheck-3: after two corrections of cluster time, a new listing showed a deleted file

Status: open only with an agent of 73b1aa6, which reports no order on board, for a listing that is read only after cluster time has caught up with the job's end. A new listing is then correct.

**Found by** a model tester of the fix of [time-1](time-1.md), of which it is a remainder.

**Cause.** A push between the corrections had a version above its own end time, so it seemed to have ended after the last correction, and after the listing.

**Fix.** An end time in the future also shows that a correction followed the job.

**Test.** `TestVersionsOrderAJobAndAListingAcrossAClockCorrection`.

## A listing that is read after cluster time has caught up

**Cause.** The agent's order had the push before the listing. It was ignored as a sign of a restore, because the push's version was above the listing's time.

**Fix.** That order stands if the push's version is below the listing's. Versions keep increasing across corrections.

**Test.** `TestStoredListingKeepsItsOrderOnBoardAfterTwoCorrections`. On real processes, the listing was right in 2 of 2 runs, against 0 of 1 before. With an agent of 73b1aa6 it is still wrong, which is now the expected failure.

**Cost.** None measured.
