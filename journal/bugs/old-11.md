# A stream's tail arrived as a new connection

A model tester of the known bugs reproduced it on Linux 6.1: `#erase all` arrived as `#`, and then `erase all` on a second connection.

**Cause.** That kernel accepts a cookie wherever the sequence offset is within 3 of the ACK offset. That holds after a short first write, and throughout an echo.

**Fix.** The padding of [known-1](known-1.md) applies at all such offsets. An empty ACK moves forward in the window instead, since a socket that it opened would take the tail.
A first version also moved ACKs beyond an acknowledged FIN. gVisor drops those, which stalled transfers (`TestACKIsNotMovedBeyondAnAcknowledgedFIN`).

**Test.** `TestLinuxListenerDoesNotAcceptATailAsANewConnection`, with `make test-guest`.

**Cost.** Up to 15 bytes in such a segment.
