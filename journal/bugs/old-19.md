# A stream that was received whole ended in doubt, and a retry ran it again

Status: open. The stream still ends in doubt. A RST is all that the receiver can send, whether it read the bytes or not, so no edge can tell the two apart.

A model tester of the known bugs reproduced it.

**Cause.** The receiver's ACKs were lost with the node, and its socket was gone at the restart. `stream retry` ignored bytes in doubt.

**Fix.** `stream retry` refuses such a stream without `--in-doubt`. The API's retry is unchanged, so that existing programs keep working.

**Test.** `TestRetryOfAStreamInDoubtNeedsItsFlag`.

**Cost.** Scripts that retry such streams need the flag.

**Why no fix is possible.** Take two crashes: one just before the bytes leave the spacecraft, and one just after the payload has read them, with its ACK lost. In both, the server then closes, and its kernel forgets the socket.
No commit is atomic with the transmission, so the disk is the same in both, and so is the RST that answers the next process. `delivered` would be false after the first, and a repeat would run the command twice after the second.
