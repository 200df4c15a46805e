# leads-13: an error from a history index blocked its shard's keyed commands

**Found by** a model tester who followed earlier testers' leads. With `history-1` immutable on the leader, keyed sends got `no_quorum`, and the gateway kept leading.

**Cause.** Every errno counted as transient, and was retried for ever.

**Fix.** Only a lack of space, memory or descriptors is retried. Any other error rebuilds the index, and the node stops if it cannot remove the file, as it does for its log.

**Test.** `TestPermanentFileErrorIsNotRetried` (history).

**Cost.** Such a gateway now exits.
