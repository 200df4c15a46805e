# transfer-1: an image push deleted other files

Found by a model tester of file transfers.

**Cause.** The fix of files-34 removed all below the path, and an image `.` had no name.

**Fix.** That removal is undone, and `.` is resolved.

**Test.** `TestImageReplacesEarlierContent`.

**Cost.** files-34 is partly open again.
