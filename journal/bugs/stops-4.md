# stops-4: an orderly stop on a slow disk loses unsaved datagrams without an event

Status: open. **Found by** a model that examined [stops-1](stops-1.md). b2624549 has it too.

**Symptom.** With an fsync of 1.5 or 2.5 s, 19 of 20 datagrams that a payload sent 1 s before a SIGTERM neither arrived nor had an event.

**Cause.** From reading: the stop waits only `flushTimeout` for their commit, and an event would need the same disk.

**Why it stays.** No fix was tried. A longer timeout only moves the limit. A datagram may be lost, but P4 promises a report here.

**Test.** The expected failure `stops-4`.

**Cost.** None, since no code changed.
