# old-27: usage credited the wrong pass after a restart on board

Reasoned by the developers, and reproduced by a model tester: 1 MiB went to the next pass's station.

**Cause.** Tallies are in memory on board, and bytes without one counted toward the current route.

**Fix.** After a restart they count toward the passes that were never reported: those without a backhaul, oldest first, then the last with lock.

**Test.** `TestBytesWhoseTalliesARestartLostCountTowardTheEarlierPass`.

**Cost.** A new stored field. Between several unreported passes the split is an estimate. Usage still omits downlink datagrams, as the manual defines it.
