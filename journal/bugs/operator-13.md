# `write-config --offline` removed the restored idempotency keys

**Found by** a model tester of the operator's tools.

**Symptom.** After a restore, the shards of that gateway ran a keyed command a second time.

**Cause.** The command replaced the unused bootstrap file, and a leader restored only the keys in its own file.

**Fix.** The command keeps a seed until the deployment directory has seen its cluster run. The seed also records each shard's key count, and a leader that lacks the keys does not serve.

**Test.** `TestOfflineWriteKeepsTheSeedUntilItsClusterHasRun`, `TestRestoredKeyIsNotSentAgain`.

**Cost.** If one gateway is installed with another bootstrap file, the shards that it leads first wait until it is stopped or has the right one.
