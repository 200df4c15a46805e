# files-2: a repeated push joined a job that a later one had undone

Found by a model tester of file transfers.

**Symptom.** A push, an overlapping directory push or deletion, and the first push again ended `installed` with the other content on board.

**Cause.** The client looked for later jobs only at the same path.

**Fix.** Any later push or deletion at, above or below one of the push's files forces a new job. For a directory of which this machine has a copy, only its files count.

**Test.** `TestRepeatedPushContinuesItsJobUnlessItsFilesChanged`.

**Cost.** A repeat searches the target's job history. Another machine's later push of an enclosing directory forces a new job even if it lacks the file.
