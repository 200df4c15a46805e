# SIGTERM in a burst failed saved streams

A model tester of the known bugs found it: 11 to 27 streams failed at an orderly stop.

**Cause.** A stopping node left its committed handshakes in progress.

**Fix.** That of [old-2](old-2.md). A stopping node also completes no new handshake, and a spacecraft closes its edge before its last commit.

**Test.** `TestStoppingEdgeLeavesLinuxConnectionsToItsSuccessor`. The scripts lost no stream in 10 stops.

**Cost.** A spacecraft stops up to 1 s later. A gateway connects no stream to a device during its handover.
