# clients-13: on a long path, `connect` stayed on a dead gateway for 15 s while it only received

**Found by** a model tester of the clients.

**Cause.** The check for a refused health probe waited 0.3 s, less than the round trip. For 20 s after a spurious timeout, unanswered pings counted as a delay until a TCP segment timed out, and a receiver sends none that needs an answer.

**Fix.** The check uses the latest finished probe of the last 5 s, and pings time out after 3.6 s. With the second change alone, downloads still stalled for 9 s.

The earlier change of gateway then met the search for a path, and one client stalled for 30 s in 3 of 6 runs. By reading, the new gateway's initiation made the client discard its own handshake, and replaced its endpoint with the dead gateway's NAT mapping. A gateway now sends none for 2 s after a device's unconfirmed initiation. In 12 more runs, the longest stall was 8 s.

**Test.** `TestFailedProbeCountsWhileTheNextIsUnfinished`, `TestUnansweredProbesTimeOutOnASlowPath`, `TestConnectLeavesAHandshakeOfTheDeviceAlone`.

**Cost.** A client leaves a slow gateway that ignores pings for 3.6 s. A takeover waits up to 2 s longer for a device whose own handshake was lost.
