# A stalled server with a small backlog failed a stream

A model tester of the known bugs reproduced it with `listen(1)` and a stall of 135 s.

**Cause.** The edge sent bytes to a half-open connection, so the RST at its expiry was ambiguous.

**Fix.** No byte precedes the socket ([known-1](known-1.md)), and a handshake that ends before that is dialled again.

**Test.** `TestHandshakeThatALinuxServerForgetsIsDialledAgain`. The script lost none of 480 commands.

**Cost.** None beyond known-1.
