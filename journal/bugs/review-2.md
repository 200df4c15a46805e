# review-2: a 32-bit agent could not handle files of 2 GiB

Found by a model tester of the release builds.

**Symptom.** `pull`, `push` and the outbox failed with EOVERFLOW or EFBIG.

**Cause.** `os.Root` opens files without `O_LARGEFILE`.

**Fix.** Content is opened through `protocol.OpenFile`, which adds it on Linux.

**Test.** `TestFileAbove2GiBOpensIn32BitProcess`, which runs as `GOARCH=386`.

**Cost.** None.
