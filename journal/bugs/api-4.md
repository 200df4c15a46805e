# api-4: events changed after a removal

**Found by** a model tester of the API. A repeated webhook had another ID.

**Cause.** Names were looked up in the current records.

**Fix.** Tombstones keep the names.

**Test.** `TestStreamOutlivesTheRecordsThatItNames`.

**Cost.** A customer's latest 8,000 removed accounts are kept. Records that were removed before the upgrade have no tombstone.
