# agents-2: the repeat of a directory's pull to a new name wrote below that name

Found by a model tester of the file agent and the clients.

**Symptom.** After an interrupted `pull sat-001:scenes copy`, the repeat downlinked everything again into `copy/scenes`, and left `copy` incomplete.

**Cause.** The first run had created `copy`, so the repeat took it for the parent of its destination.

**Fix.** The pull's record is marked before the directory is created. A pull with one source continues such a record for its last argument. [third-5](third-5.md) moved the mark into the directory.

**Test.** `TestRepeatedPullCompletesTheDirectoryThatItCreated`.

**Cost.** None. Once the pull has ended, the same command writes `copy/scenes`, as `cp -r` does.
