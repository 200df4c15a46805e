# sixth-1: a repeated pull abandoned its kept reply if a stored file was moved

Found by a model tester of the latest fixes.

**Symptom.** A directory's pull failed twice on a full disk. The user moved a stored file to free space. The repeat exited 0 without a file whose only copy was in the kept reply.

**Cause.** One changed local file invalidated the pull's whole record, including its stream IDs.

**Fix.** Only the list of files is dropped. If the reply skips a file that has changed, the pull stores the reply first, and then requests the whole directory.

**Tests.** `TestLinuxKeptReplyOutlastsTheRemovalOfAStoredFile`, `TestReplyThatSkipsARemovedFileIsStoredBeforeANewRequest`. On real processes, the repeat now stores every file.

**Cost.** Such a repeat reads the earlier reply before it sends a new request.
