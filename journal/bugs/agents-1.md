# agents-1: a stopped connect cut a live download, and exited 0

The attempt at [third-2](third-2.md) reopened it for a server that pauses, until [sixth-6](sixth-6.md).

Found by a model tester of file agents and clients, who attacked the fix of jobs-1.

**Symptom.** With packets from the gateways lost for 1 s, a tool behind a forward or SOCKS got a RST at 8 of 40 MB.

**Cause.** The gateways save bytes that they pass through only 1 to 3 s after a missing ACK, and the drain asked after 300 ms. It also took a truncated listing for a complete one.

**Fix.** The exit code no longer depends on that estimate: resetting any connection whose reply has begun and has no FIN is an error. The drain also waits 4 s after a reply's last byte, and treats a stream that a truncated listing omits as in progress. A connection without a reply gives a notice. Under `nohup`, a stop now ignores SIGPIPE too.

**Test.** `stop_test.go` in `internal/connect`. `TestCloseWaitsForAStalledReply` now expects the error, and `TestCloseOutlastsAnOutageWithUnsavedBytes` has no reply.

**Cost.** A stop with an idle session, such as an open SSH login, takes 4 s and exits 1: it is indistinguishable from a download that has stalled before the gateways.
