# files-19: `file list` was silently stale after a directory push

Found by a model tester of file transfers.

**Symptom.** In a gap, the listing had old sizes and lacked new files, with no warning.

**Cause.** The gateways never saw the files of a directory or image, which travel as one compressed delta.

**Fix.** The client gives their paths and sizes with the job, and the listing has them once it is installed. Where they are unknown, the listing says that it is incomplete and names the job: above 2,000 files or 64 KiB, after a job that failed or was superseded, or from an earlier client.

**Test.** `TestCachedListingHasTheFilesOfDirectoriesAndImages`, `TestSupersededDirectorySendsNoCommand`, `TestJobIsCreatedWithoutFileSizes`.

**Cost.** The field `file_sizes`, one more commit for each target of such a job, and up to 1 MiB of records for each customer and spacecraft.
