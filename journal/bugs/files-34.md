# files-34: an image did not replace the earlier content of its path

Status: open. The removal of other files, described below, caused transfer-1 and is undone. An image still replaces a plain file.

Found by a model tester of file transfers.

**Symptom.** An image over a raw archive failed with ENOTDIR, and other files stayed.

**Cause.** Unpacking removed only old blobs.

**Fix.** The agent removes a file at the path first, and afterwards all that neither the image nor a later job has installed, except the outbox.

**Test.** `TestImageReplacesEarlierContent`.

**Cost.** Other files in an image's directory are now deleted, as the manual says.
