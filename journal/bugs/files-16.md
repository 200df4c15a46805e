# files-16: `file list` made a repeated push a new job

Found by a model tester of file transfers.

**Symptom.** A listing between two equal pushes to the root made `--then` run twice.

**Cause.** A listing is a job with the path `.`, and hid the push.

**Fix.** The search ignores listings.

**Test.** `TestRepeatedPushContinuesItsJobUnlessItsFilesChanged`.

**Cost.** None.
