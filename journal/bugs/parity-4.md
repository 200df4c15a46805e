# parity-4: each uplink-only pass started a live upload from its first byte (partly open)

Closed by [the table of bytes in flight](../uplink-in-flight.md). The rest of this page predates that.

**Found by** a model tester of the fix of [streams-2](streams-2.md).

**Symptom.** Without a counter, or with `--no-staging`, 4.4 to 4.7 of 6.5 admitted MB arrived in two faultless passes.

**Cause.** A live stream has no entry in the spool at AOS, so the station counted as idle and ended all presumptions.

**Fix.** An idle station keeps a stream's position until its first entry has arrived. The leader sends the positions of live streams at the first lock.

**Test.** `TestLiveUploadContinuesAfterTheHoldAtAnUplinkOnlyLock`. With separate processes, all 6.5 MB arrive in both cases.

**Cost.** As in [link-13](link-13.md), if the earlier pass lost a span, the later bytes are useless until the repeat ([parity-3](parity-3.md)).

**Open.** After AOS the leader stages the skipped bytes first, at four times the uplink's rate, so a pass loses a quarter of their airtime.
`test/knownbugs/one_way_continuation.py live` delivers 6.62 of 7.1 admitted MB.
A spool takes a stream's pieces only in order, so omitting those bytes would prevent their repeat. That was not tried.
