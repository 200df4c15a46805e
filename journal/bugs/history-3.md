# history-3 = link-15: a stream that is not staged blocked later staged ones

Status: a limit, by a second reader. It is fixed for a predecessor that expires. Behind a `--no-staging` stream that has not expired, staged streams still wait for a backhaul, and must: they may be connected only after it, and nothing of it may reach a station before the pass.

Found by model testers of recorded histories and of the link. A pass without a backhaul delivered nothing.

**Cause.** The staged opening named a predecessor that could not arrive, and the spacecraft waited without a deadline.

**Fix.** The report also has the time after which the untransmitted predecessors cannot be connected, and the stream to follow instead.

**Test.** `TestReportNamesAFallbackForPredecessorsThatAreNotStaged`, `TestStreamIsOfferedOnceItsUntransmittedPredecessorHasExpired`.

**Cost.** Additive fields; the spacecraft needs the upgrade. An empty predecessor is not skipped, because its deadline can rise, nor are more than 64 in a row.
