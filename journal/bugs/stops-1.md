# stops-1: with an fsync of 6 s, an orderly stop discards the waiting datagrams

Status: open, as a case of [old-21](old-21.md).

**Found by** a model tester of c8048514, which widened it.

**Symptom.** A spacecraft without a counter or a clock got SIGTERM 3 s after its start. 0 of 40 datagrams arrived, and all had `outcome_unknown` (4 of 4 runs). With an fsync of 1.5 or 2.5 s, all arrived.
b2624549 delivered all in 4 of 4 runs, but lost them too when it was stopped just after its uptime save at 10 s (one run).

**Cause.** From reading: the seal waits behind any commit in progress, and the stop times out after 4 s. Since c8048514, a process without a clock at first saves its uptime every second.

**Why it stays.** No fix was tried. Rarer saves bring back the late bytes of a crash loop ([recheck-2](recheck-2.md)), which are worse than a reported loss of datagrams. A longer timeout only moves the limit, and delays each stop on a full disk.

**Test.** `test/knownbugs/datagrams/slow_stop_discards_datagrams.py` shows it in 3 of 3 runs. Its control passed 2 of 2.

**Cost.** None, since no code changed.
