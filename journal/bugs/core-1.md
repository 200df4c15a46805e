# An idle connection to a server with deferred accept hung or failed

A model tester of the core found it; core-5 has the same cause. The connection hung after a restart, or failed after 15 minutes.

**Cause.** With `TCP_DEFER_ACCEPT`, Linux stays in SYN-RECEIVED until data arrives, and its SYN-ACKs did not count as answers.

**Fix.** The edge answers a repeated SYN-ACK with an empty segment at offset 8, which such a listener accepts. So the connection has a socket at once.

**Test.** `TestLinuxListenerWithDeferredAcceptGetsTheStream` needs that segment.

**Cost.** Such a server accepts a connection before its first byte, so its own timeouts start then.
