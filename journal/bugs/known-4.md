# Recovered handshakes waited behind a port that accepts nothing

A model tester of the known bugs found it; it is also old-39. Three commands waited for 100 s, and then failed.

**Cause.** A recovered handshake could not be retracted, so nothing probed the port ahead of it.

**Fix.** With [old-2](old-2.md), it is retracted after 0.3 s and dialled again. After a crash without a counter it cannot be, so it probes the host with SYNs from another port, and then overtakes the silent one.

**Test.** `TestRecoveredHandshakeOvertakesALinuxPortThatAcceptsNothing`, `TestHandshakeThatCannotBeRetractedOvertakesALinuxPortThatAcceptsNothing`.

**Cost.** None beyond old-2.

**Adapted script.** The silent port no longer gets a byte, so the restart follows its first segment without SYN. It shows the bug on 73b1aa6, and holds on cfc28778.
