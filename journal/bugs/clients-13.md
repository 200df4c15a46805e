# clients-13: on a long path, `connect` stayed on a dead gateway for 15 s while it only received

**Found by** a model tester of the clients.

**Cause.** The check for a refused health probe waited 0.3 s, less than the round trip. For 20 s after a spurious timeout, unanswered pings counted as a delay until a TCP segment timed out, and a receiver sends none that needs an answer.

**Fix.** The check uses the latest finished probe of the last 5 s, and pings time out after 3.6 s. With the second change alone, downloads still stalled for 9 s.

**Test.** `TestFailedProbeCountsWhileTheNextIsUnfinished`, `TestUnansweredProbesTimeOutOnASlowPath`.

**Cost.** A client leaves a slow gateway that ignores pings for 3.6 s.
