# D3: a stream misses its estimated pass without a `delayed` event

- **Found by:** a model tester, once, after a pause of the leader while the pass's station was down.
- **Cause:** Only the leader's memory had the estimate that the client got, so the next leader saw no slip. That was [inferred](../unused-streams.md#the-missing-delayed-event), and fixed by `LogBaseline`, without a reproduction.
- **Reproduction:** The simulator shows it if the pass is so short that the new leader's first estimate follows it. With `LogBaseline` disabled, 29 of 200 seeds lack the event. With it, none of 1,000 does. With a pass of 30 s, no seed fails either way.
- **Fix:** A listing had the same mistake. It now also replies only once the log has the baselines of its estimates.
- **Test:** `TestStreamThatMissesItsEstimatedPassIsDelayedAlthoughItsLeaderPauses`, and `TestEstimateThatIsEarlierThanTheLoggedOneSurvivesAChangeOfLeader` for the listing.
- **Cost:** A listing waits for one more commit if it has a stream whose estimate is not logged yet. An unfinished upload's estimate is not for all of its bytes, and is still logged within 5 s.
