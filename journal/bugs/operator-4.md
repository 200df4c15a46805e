# operator-4: after a restore, the agent deleted a partly saved file

Found by a model tester of the operator's tools.

**Symptom.** The gateways were restored while a file was partly down. The agent sent only the other parts, and deleted the only copy.

**Cause.** The agent took each part's FIN for permanent.

**Fix.** A restored cluster answers each inbox stream with its generation before the FIN. The agent records the answer with its parts, forgets those with another answer, and sends them again before it deletes.

**Test.** `TestPartsFromBeforeARestoreAreSentAgain` and `TestRestoredInboxAnswersWithItsGeneration`.

**Cost.** After a restore, one more commit and one uplink byte for each inbox stream. It needs the new agent; that of 73b1aa6 discards the answer.
