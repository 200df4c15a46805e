# files-19: `file list` was silently stale after a directory push

Status: open. The listing now says that it is incomplete, but has the pushed files only after the next pass.

Found by a model tester of file transfers.

**Symptom.** In a gap, the listing had old sizes and lacked new files, with no warning.

**Cause.** The gateways never see the files of a directory, which travel as one compressed delta.

**Fix.** The listing says that it is incomplete, and names the job, if a directory or image push overlaps the listed path.

**Test.** `TestSupersededDirectorySendsNoCommand`.

**Cost.** None.
