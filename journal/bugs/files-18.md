# files-18: the agent deleted a rewritten outbox file unsent

Found by a model tester of file transfers.

**Symptom.** A file that was corrected in place, with its length and modification time as before, was deleted after the old content was confirmed.

**Cause.** The comparison ignored the inode's change time.

**Fix.** Scans, parts and the check directly before the rename for removal compare the change time too.

**Test.** `TestFileRewrittenWithItsOldModificationTimeIsKept`.

**Cost.** A new change time costs a comparison of the digest (see transfer-8). The rename itself sets the change time, so the check after it still relies on length, modification time and the lease.
