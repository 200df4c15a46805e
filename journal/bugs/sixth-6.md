# sixth-6: a stopped connect took a queued download for an idle connection

Found by a model tester of the clients' fixes. It was a regression from [third-2](third-2.md).

**Symptom.** A download of 5 MiB waited on board behind a `pull`. At SIGTERM its tool had 114,456 bytes, and `connect` called it idle and exited 0.

**Cause.** A reply counted as idle after 4 s of silence beside a working downlink. But a class is served oldest first.

**Fix.** That inference and its route queries are removed. Resetting a connection whose reply has begun and has no FIN is always an error, which says that the reply may be incomplete.
An error about another connection no longer hides it. The 4 s now only bound the wait for a next byte. This also closes [agents-1](agents-1.md).

**Rejected.** A check of the downlink's backlog would leave the false success for a server that pauses.

**Tests.** `TestCloseReportsAnUnfinishedReplyOnAConnectionThatIsOpenBothWays` now has a working downlink, and `TestCloseNamesAnUnfinishedReplyBesideAnUndeliveredOne` is new. Both failed before.
The three tests of the inference are removed with it; two required success for an idle connection, which is now the script of third-2.
On real processes, the queued download and a paused server went from exit 0 to 1. A tool or server that has closed, a reply that ends 2 s after the signal, and a command in a gap give 0.

**Cost.** A stop with an idle session takes up to 4.3 s, and exits 1.
