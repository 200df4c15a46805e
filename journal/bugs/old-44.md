# old-44: bytes of finished streams filled the link's buffer for early data

Found by a model that read the code.

**Symptom.** After 2 MiB of late duplicates in one session, all bytes that overtook their stream's opening were refused and sent again.

**Cause.** The inbox took bytes of a stream that custody had ended for those of a stream that was yet to be opened.

**Fix.** It remembers the last 4,096 streams that have ended, and drops their bytes.

**Test.** `TestLateBytesOfAFinishedStreamAreNotBuffered`.

**Cost.** Up to 32 KiB for each link.
