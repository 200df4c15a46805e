# eighth-4: an empty stream was delivered twice after a recovery override

**Found by** a model tester of the link fixes.

**Symptom.** An override lost the delivery of a complete stream of 0 bytes, and the spacecraft restarted. The payload got two connections, each with a FIN.

**Cause.** `mayHaveReachedEarlierBoot` required `SendLimit > 0`.

**Fix.** It also covers an overridden stream that is complete and empty.

**Test.** `TestOverrideOpensNoCompleteEmptyStreamAfterARestart`. With separate processes, the payload gets one connection.

**Cost.** Such a stream ends `failed` with `spacecraft_state_lost`, like one with bytes, whether or not it was delivered.
