# After a restore, a delivered command had "0 in doubt"

**Found by** a model tester of the operator's tools.

**Symptom.** A keyed stream whose upload followed the backup was reported `failed`, with no byte delivered or in doubt.

**Cause.** The range in doubt ended at the bytes that were saved at the backup.

**Fix.** Without a saved end, `in_doubt_bytes` is 2^48, which exceeds any stream.

**Test.** `TestRestoredKeyIsNotSentAgain`.

**Cost.** `in_doubt_bytes` of such a stream exceeds its `saved_bytes`.
