# user-11: a repeated `pull --append` fetched everything into another directory

- **Found by:** a model tester.
- **Symptom:** The first pull had created the destination.
- **Cause:** An existing destination is the parent of the copy, and the mark of a created one was removed at success.
- **Fix:** An appending pull keeps the mark. A missing destination that ends with a slash, which failed, is created.
- **Test:** `TestRepeatedAppendingPullUsesTheDirectoryThatItCreated`, `TestPullCreatesADestinationThatEndsWithASlash`.
- **Cost:** One hidden file in the destination.
