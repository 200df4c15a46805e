# seventh-1: listings were wrong after a restore of the payload's directory

**Found by** a model tester of the file fixes.

**Symptom.** Every new listing showed a pushed file that the restore had removed, and hid a deleted one that it had brought back.

**Cause.** A regression of ordering jobs and listings on board. The restore set the agent's count of starts back, so earlier jobs seemed to follow each new listing.

**Fix.** The order on board is ignored for a job that ended before the listing was requested.

**Test.** `TestManifestIgnoresAJobThatPrecedesARestoreOfThePayload`. On real processes, a listing after a restore equals the directory.

**Cost.** None.

## A listing that was requested before the job ended

**Cause.** The ground cannot tell such a listing, if it is answered after the restore, from one that preceded the job on board.

**Fix.** The agent numbers a start by its clock in milliseconds, or by the stored number plus 1 if that is higher.

**Test.** `TestListingAfterARestoreFollowsTheUndoneJob`. On real processes, an expedited push overtook a listing and was undone. The listing showed its file, and no longer does.

**Cost.** Up to 8 bytes in each receipt. If the payload's clock is behind the number of the job's start, that listing can still apply the job; the next one does not.

**Open** (the expected failure `seventh-1`). The script puts the stored number an hour ahead, as a start with such a clock does, and the listing shows the undone push.
No fix was attempted: with its disk and its clock both set back, the agent has nothing that orders the two starts.
