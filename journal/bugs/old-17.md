# Without a counter, a restart failed saved streams

Status: open. A crash without a counter still fails the streams in flight, since it looks like a rollback, and a lock still delays a payload that starts in a gap. A fleet file may still omit `counter_root`.

A model tester of the known bugs reproduced it on the example fleet file: 9 of 100 commands failed, also at SIGTERM.

**Cause.** The final locks covered only streams whose bytes were on board and whose handshake was not committed.

**Fix.** The last command retracts unaccepted handshakes, locks every waiting stream and records the boot. The next boot names that boot when it reports a stream unknown, and the ground releases
the stream again unless a third boot may have had it. The example fleet file has `counter_root`.

**Test.** `TestStreamInFlightSurvivesAShutdownWithoutACounter`, `TestUnacceptedHandshakeSurvivesAShutdownWithoutACounter`, `TestShutdownProvesNothingAboutAStreamThatALaterBootMayHaveGot`.

**Cost.** New fields in `UpdateLocks` and the snapshot. The link's format is unchanged.
