# A crash in a burst failed up to 40 streams

The project's model audits found it, and a model tester reproduced it: 15 to 30 of 300 commands never ran.

**Cause.** After a committed handshake, a RST could mean that the server had run the command.

**Fix.** A second commit, which the counter covers, records that the receiver has a socket. No byte precedes it. Without it, a successor resumes the handshake, and after a RST retracts it and dials again.
A new boot cannot trust the absence of that commit, so a crash without a counter still fails such streams ([old-17](old-17.md)).

**Test.** `TestRestartFailsNoHandshakeThatALinuxServerHasNotAccepted`, `TestOnlyTheSameBootMayRetractAnUnacceptedHandshake`. The scripts lost no stream in 13 crashes.

**Cost.** One more commit for each connection, which is serial for one engineer's streams to a payload. New fields in `Attach` and `Stream`. A server can see an empty connection before the real one.
