# steady-3: streams that expired at a filtered port blocked a command to an open port

Status: fixed. A remainder of [stress-13](stress-13.md).

**Found by** a model tester of recent fixes.

**Symptom.** A job sent five streams a second, with a lifetime of 60 s, to a port that drops SYNs. Once they began to expire, a command to an open port waited until it expired after 20 s, in a live pass.

**Cause.** An offer behind a full target got probes only if no dial had started for 1 s. Each expiry let the next dial start.

**Fix.** It also gets probes once it has been blocked for 1 s in which no dial of its class had its turn to commit.
The blocked time alone was not used: it would start probes behind a busy port that still connects, and a few dropped SYNs could then prove that port silent, and break the order.

**Test.** `TestBlockedOfferGetsProbesBehindExpiringDialsButNotBehindConnectingOnes` covers both cases. On the executables, the command is delivered after 4.5 s.

**Cost.** None is known.
