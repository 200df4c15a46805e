# old-59: connect could close without an error before it had read all bytes

Found by a model review of an earlier flaky test.

**Cause.** The drain took 300 ms without progress for an empty socket, so a relay that got no core for longer lost what the kernel had acknowledged.

**Fix.** On Linux, unread bytes in the socket count as unsaved. On every system, so do bytes that a relay has read but not written, which are checked again after the relays have ended.

**Test.** `TestLinuxCloseWaitsForBytesThatTheRelayHasNotRead`.

**Cost.** None. On macOS and Windows, the 300 ms still stand for the receive queue.
