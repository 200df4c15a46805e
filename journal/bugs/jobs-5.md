# jobs-5: `send -o FIFO` ignored signals until the FIFO had a reader

Found by a model tester of file transfers and clients.

**Symptom.** The command still ran 15 s after SIGTERM. This was a regression from tools-7.

**Cause.** The open blocks, and ignored the context.

**Fix.** The open runs in a goroutine, and a cancellation also interrupts a blocked write.

**Test.** `TestCancellationEndsTheWaitForAFIFO`.

**Cost.** None.
