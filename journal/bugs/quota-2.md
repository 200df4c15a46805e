# quota-2: on a nearly full spacecraft disk, an upload moves at 1 byte in 20 s

**Found by** a model tester of admission. An upload to a server that read at once stalled after 2.4 of 4 MB, with no event.

**Cause.** The fix of leads-22 resumes a stream once it holds no byte, while the edge holds the last 512 back until more arrive.

**Fix.** On board, the pause ignores those 512 bytes.

**Test.** `TestHeldBackBytesDoNotPauseAnUploadOnAFullDisk`.

**Cost.** None.
