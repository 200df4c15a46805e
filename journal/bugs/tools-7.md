# tools-7: a reply that was read to a FIFO before its reader came was discarded

Found by a model tester of the tools.

**Cause.** The FIFO was opened with `O_RDWR`, so it took the bytes without a reader, and dropped them at the close.

**Fix.** It is opened with `O_WRONLY`, which waits for a reader, and fails if that one goes.

**Test.** `TestOutputToAFIFOWithoutAReaderFails`.

**Cost.** `send -o FIFO` sends only once the FIFO has a reader.
