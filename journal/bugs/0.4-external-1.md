# external-1: a bucket's lifecycle rule lost a large file

Found by a model tester.

**Symptom.** A rule expired or archived the parts of a file in a gap. The agent sent the rest and deleted the file, and no event followed.

**Cause.** Each part was confirmed alone, and a hole in the listing looked like a part that was still to come.

**Fix.** A part in a bucket is no longer an only copy: the agent keeps the file until the answer to its [query](../transfer-queries.md) says that the object exists, and repeats a missing or archived part. A part that leaves the listing gives `store_failed`.

**Test.** `TestFileIsSavedOnlyOnceNoPartInABucketIsItsOnlyCopy`, `TestArchivedPartIsReplaced`, `TestLossOfAPartIsReported`, and the property tests `TestAgentThatFollowsTheAnswersLosesNoFile` and `TestFileIsRemovedOnlyWhileTheGroundHasAllOfIt`.

**Cost.** That of the query. An agent of 0.4 can still lose such a file.
