# A stalled server with a small backlog failed a stream

A model tester of the known bugs reproduced it with `listen(1)` and a stall of 135 s.

**Cause.** The edge sent bytes to a half-open connection, so the RST at its expiry was ambiguous.

**Fix.** No byte precedes the socket ([known-1](known-1.md)), and a handshake that ends before that is dialled again.

**Test.** `TestHandshakeThatALinuxServerForgetsIsDialledAgain`. The script lost none of 480 commands.

**Cost.** None beyond known-1.

**On Linux 6.1** the test then stalled every time. The inferred cause is that a later dial held the one half-open slot of `listen(1)`. A dial that redials for an earlier one now resets its half-open connection and repeats that SYN first, and the test passes there.
