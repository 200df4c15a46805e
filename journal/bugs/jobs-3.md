# jobs-3: a file's push lacked its directory's batch as a base

Found by a model tester of file transfers and clients.

**Symptom.** A push that was saved in a gap ended `interrupted` if the agent had not kept the batch. This was a regression from files-35.

**Cause.** The client cannot know whether the batch will be on board, and the agent's fallback to the installed file does not cover a batch.

**Fix.** That part of the fix of files-35 is undone.

**Test.** `TestFilesOfADirectoryAreNotBases`, which now evicts the batch and no longer expects a delta.

**Cost.** That case of files-35 is open again.
