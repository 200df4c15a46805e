# Without a counter, a restart failed saved streams

Status: open. A crash without a counter still fails the streams in flight, since it looks like a rollback, and a lock still delays a payload that starts in a gap. Neither can be fixed: the disk and the ground are exactly as after a delivery and a rollback, and the lock is the only proof against that. A fleet file may still omit `counter_root`, so that those of 73b1aa6 keep working; `status` then warns.

A model tester of the known bugs reproduced it on the example fleet file: 9 of 100 commands failed, also at SIGTERM.

**Cause.** The final locks covered only streams whose bytes were on board and whose handshake was not committed.

**Fix.** The last command retracts unaccepted handshakes, locks every waiting stream and records the boot. The next boot names that boot when it reports a stream unknown, and the ground releases
the stream again unless a third boot may have had it. The example fleet file has `counter_root`.

**Test.** `TestStreamInFlightSurvivesAShutdownWithoutACounter`, `TestUnacceptedHandshakeSurvivesAShutdownWithoutACounter`, `TestShutdownProvesNothingAboutAStreamThatALaterBootMayHaveGot`.

**Cost.** New fields in `UpdateLocks` and the snapshot. The link's format is unchanged.
