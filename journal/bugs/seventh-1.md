# seventh-1: listings were wrong after a restore of the payload's directory

**Found by** a model tester of the file fixes.

**Symptom.** Every new listing showed a pushed file that the restore had removed, and hid a deleted one that it had brought back.

**Cause.** A regression of ordering jobs and listings on board. The restore set the agent's count of starts back, so earlier jobs seemed to follow each new listing.

**Fix.** The order on board is ignored for a job that ended before the listing was requested.

**Test.** `TestManifestIgnoresAJobThatPrecedesARestoreOfThePayload`. On real processes, a listing after a restore equals the directory.

**Cost.** None. A listing that was requested before such a job ended, and answered after the restore, still applies the job; the next listing does not.
