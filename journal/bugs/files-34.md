# files-34: an image does not replace all earlier content of its path

Status: open. An image replaces a plain file or an earlier image. Other files below its path stay, and no fix can remove them safely.

Found by a model tester of file transfers.

**Symptom.** An image over a raw archive failed with ENOTDIR, and other files below the path stayed.

**Cause.** Unpacking removed only old blobs.

**Fix.** The agent removes a plain file at the path first.

**Failed attempt.** Removing everything else below the path deleted other images and a payload's only copies (transfer-1), and was undone.

**Why it remains.** `push detector sat-001:images` reaches the agent as the same request whether the engineer meant to replace `images` or, as with `cp`, to put the image in it. The files there look the same in both cases, even if only those of earlier pushes are considered. Deleting them loses data in the second case, and keeping them loses nothing in either: the layout is valid, and `file delete --recursive` says the intent.

**Test.** `TestImageReplacesEarlierContent`.
