# A new gateway reported a rollback that never happened

Found by a model tester.

- **Symptom.** A drain of a single gateway made the new one exit, and then wait with `gateway_rolled_back`.
- **Cause.** It was placed alone before it had the log, and compared a station's mark with an empty state.
- **Fix.** The voters in its own log [decide](../sole-voters.md), and it compares marks only once it leads and has executed that log.
- **Test.** `TestGatewayThatIsPlacedAloneButDoesNotVoteChecksNoMark`.
- **Cost.** None.
