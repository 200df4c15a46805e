# files-5: the collector discarded a confirmed part of an outbox file

Found by a model tester of file transfers.

**Symptom.** A payload reused an outbox name in one gap. The new version was deleted on board and never received.

**Cause.** The collector took the order in which streams opened on the ground for the agent's order, and freed the parts that preceded a stored version. The link sends short streams first.

**Fix.** The collector infers nothing from order. It discards parts only when the agent names their `TransferID` in an empty batch. Other incomplete parts stay until they expire.

**Test.** `TestAnotherVersionDiscardsNoPart`, which replaces `TestOnlyALaterVersionDiscardsParts` (that test required the inference), and `TestAbandonmentDiscardsOnlyThePartsOfItsTransfer`.

**Cost.** An optional field in the inbox header. Parts that an agent of 73b1aa6 gave up, or that were cut off by a restart and a replacement together, count towards the downlink limit for 30 days.
