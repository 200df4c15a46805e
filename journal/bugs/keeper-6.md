# Events that an override had lost reappeared

Found by a model tester of the operator's tools.

- **Symptom.** The lost gateway returned by snapshot and led its shard. A command that had the events [delivered] then had [cancelled, delivered].
- **Cause.** `history.Reconcile` accepted an index that is ahead of the state machine, as after a restart, so the rows of a lost batch stayed.
- **Fix.** The index stores the override epoch. One that is ahead of a state machine with a higher epoch is rebuilt, and reads wait for that check.
- **Test.** `TestOverrideRemovesALostBatchFromTheIndex`.
- **Cost.** One more row in the index after an override.
