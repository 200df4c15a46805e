# connectors-2: concurrent pushes of one file failed

- **Found by:** a model tester.
- **Symptom:** 7 to 14 % got an internal error or a false `content_mismatch`.
- **Cause:** They share one upload. Another request's commit could remove it after its start, and a third could create it again, empty, before a late commit.
- **Fix:** A writer whose own bytes have the digest never gets a mismatch. A request whose upload has ended succeeds if the blob exists, and otherwise gets `conflict`, which clients resume.
- **Test:** `TestLateCommitOfASharedUploadIsNoMismatch`, `TestConcurrentUploadsOfOneBlobSucceed`.
