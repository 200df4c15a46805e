# files-21: a retry after a full disk ended `interrupted`

Found by a model tester of file transfers.

**Symptom.** `job retry` exited 0, and a second retry was needed.

**Cause.** The agent's offset counted the bytes of a write that had failed.

**Fix.** It counts what was written.

**Test.** `TestUnwrittenBytesAreNotCountedAsStored`.

**Cost.** None.
