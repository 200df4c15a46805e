# killed-pull-leftovers: a killed pull of a directory left hidden files

Found by a model tester of file transfers.

**Symptom.** After three kills and a successful repeat, the directory still had two `.passvpn-*` files.

**Cause.** Only `receive` removed abandoned temporary files. A large file's part file was removed only if a checkpoint named it, or the same stream completed it.

**Fix.** A repeat removes the unlocked temporary files. A part file's name starts with a hash of its pull and stream, and all such files are removed with that stream's checkpoint. A part file of 733a6d77 is renamed.

**Test.** `TestRepeatedPullRemovesTheTemporaryFilesOfAKilledOne`. On real processes the same kills leave none, and a checkpoint of 733a6d77 was continued.

**Cost.** A repeat that finds a temporary file waits 1 s before it removes it. A pull that is never repeated keeps its files.
