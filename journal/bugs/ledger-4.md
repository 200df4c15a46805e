# ledger-4: read errors made a spacecraft discard acknowledged bytes

**Found by** a model tester of the promises. It is [pages-2](pages-2.md) on board.

**Symptom.** After 8 s of EIO in a pass, the device got 0 of 30 MB, and the event said `connection_reset` with `saved_bytes` 0. After 8 s of EIO at the spacecraft's start, the same bytes were lost without any event.

**Cause.** On board, an EIO counted as permanent damage. At a start, an unreadable segment and mirror looked like a torn write. The ground ignored the size in the report of a lost stream, and named a reset.

**Fix.** No node fails a stream for an EIO: the read is repeated until the bytes expire. A spacecraft first opens its log as a single gateway does, which cuts no acknowledged record. While that fails with an EIO among its reads, it tries again, and rolls back only after 10 minutes.
A payload's stream whose bytes are really damaged fails with `spacecraft_state_lost` and their count.

**Test.** `TestPayloadIsNotLostAfterAnIOErrorOnEveryReplica`, `TestRollbackWaitsForReadErrorsToEnd`, `TestRollbackFollowsOnlyATimeoutOfTheWait`, `TestLossOnBoardIsReportedWithItsCauseAndSize`.

**Cost.** A stream in a block that stays unreadable now ends when it expires, not after 5 s. If it is a command, later ones can wait for it, as in pages-2. If both copies of a record stay unreadable, one start takes 10 minutes.
That wait has a bound because no operator can repair the disk, and a spacecraft that does not start carries nothing.

**Simulator.** A spacecraft's unreadable block used to outlast the faults, and its stream had to end within minutes, which is this bug. When the faults end, the block now returns its damaged bytes. No check or timeout changed.
