# quorum-1: after an override or a restore, a repeat with an idempotency key ran a command twice

**Found by** a model tester of overrides, by reading, and reproduced with separate processes.

**Symptom.** An override lost two delivered streams with keys. The `send` of one was still running, and advised "repeat the command to resume". Both repeats exited 0, and the payload got each command twice. So did the repeat of a key from after a restored backup.

**Cause.** The keys were lost with the opens, and an unknown key counted as new. `send` took `not_found` for an interrupted upload.

**Fix.** An overridden or restored shard answers an unknown key with `key_unverifiable`, as for a lost history batch ([old-18](old-18.md)), until the lost keys would have expired.
`send` reports `outcome_unknown` for a stream that vanishes during its upload, also after a restore or without a key. That advice alone would not have protected the stream whose `send` had ended.

**Tests.** `TestKeyThatAnOverrideMayHaveLostOpensNoSecondStream`, `TestKeyThatARestoreMayHaveLostOpensNoSecondStream`, `TestSendOfALostStreamHasAnUnknownOutcome`. On the executables each command now runs once. A surviving key, `--new-key`, a send without a key, `push`, `pull` and `file list` still work.

**Cost.** For 30 days after a restore or an override, also one that lost nothing, the first use of each key needs `--new-key` or `is_key_new`. A gateway cannot tell what it has lost.
