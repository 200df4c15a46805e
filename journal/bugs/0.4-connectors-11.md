# connectors-11: the repeat of `pull --append` without the flag overwrote a rotated log

Found by a model tester.

**Symptom.** The manual says that a repeat keeps the first request's options, but the only copy of the log was replaced.

**Cause.** The record lacked that option.

**Fix.** The record stores it with the stream.

**Test.** `TestRepeatOfAppendingPullKeepsRotatedLogWithoutTheFlag`.
