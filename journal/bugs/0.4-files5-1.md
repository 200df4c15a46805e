# files5-1: a file that was deleted on board was split between a laptop and the bucket

- **Found by:** a model tester, with MinIO, beside the fix of [files4-4](0.4-files4-4.md).
- **Symptom:** The store was down, and the inbox filled. `receive --remove` took four parts of a file, the other two arrived, and the agent deleted the file. After the store's return, a second file filled the inbox, and the two parts moved to the bucket. Neither side could join the file, and no event said so.
- **Cause:** The gateways answered `IsSaved` for parts that a client and the inbox shared, although an exporter can still move the inbox's.
- **Fix:** For a customer with a bucket, such a file is not saved until one side has all of it. If its parts move, the agent sends the client's again.
- **Test:** `TestFileThatAClientAndTheInboxShareIsNotSavedBesideABucket`.
- **Cost:** The file stays on board until the next `receive --remove`, or until its parts move or expire.
- **Still open:** A bucket that is set after the deletion splits the file in the same way (`TestFileThatAClientAndTheInboxShareIsNotSavedBeforeABucketIsSet`). No bytes are lost, and copying the parts together joins them.
  No fix has been tried. The same rule without a bucket should do it, but changes when every `receive --remove` of a full inbox frees space on board, which two tests assert.
