# parity-2: removing the first of two overlapping uplink-only contacts stalled an upload

Status: fixed. **Found by** a model tester of the fix of [streams-2](streams-2.md), which caused it.

**Symptom.** Without radio loss, 2.78 of 5 MB arrived.

**Cause.** After the removal the second contact no longer counted as overlapping, so it skipped all departed bytes, including those that the first station's hop and radio had only queued.

**Fix.** After a contact that ends before its planned LOS, every later one continues from the last span with parity. That position is also the one that is committed.

**Test.** `TestUplinkOnlyUploadContinuesAfterTheRemovalOfAnOverlappingContact`. With separate processes, all 5 MB arrive.

**Cost.** The bytes that lacked parity are transmitted twice.
