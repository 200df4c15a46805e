# A stored listing has no warning while a push is `unconfirmed`

Found by a model tester of resumed file transfers, as a lead.

**Symptom.** A push was transmitted at the end of a pass, and then cancelled. `file list --cached` gave no warning, and the next pass reported the job as `installed`.

**Cause.** `GetManifest` named only the jobs in doubt that had ended. The record of an `unconfirmed` or resumed job has no end yet.

**Fix.** It also names a running push or deletion whose stream is `unconfirmed`, or whose earlier attempt lost its receipt.

**Test.** `TestManifestNamesARunningJobInDoubt`. On real processes, the warning appeared in 2 of 2 runs, against 0 of 1 before, and ended with the next pass.

**Cost.** A listing read the stream of each running job that overlapped its path, until [partial-3](partial-3.md).
