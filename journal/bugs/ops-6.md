# ops-6: a stale page of a history index hid idempotency keys (also leads-14, and the rest of storage-3)

**Found by** model testers of operations and of storage.

**Symptom.** One inverted bit in a child number named an earlier version of a leaf, and 8 of 8 repeated keys ran their commands again. One in a page's overflow count took over 1 GiB of memory (leads-14).

**Cause.** bbolt's pages have no checksum. The chain of row checksums could not notice a stale leaf, whose rows are a valid chain.

**Fix.** `history-N.checksums` has a CRC-32 of every page, and its replacement completes an update. Reads no longer use bbolt: `pages.go` walks its format, and verifies each page first. An update verifies the pages on its paths and their neighbours beforehand, and afterwards every page that bbolt has copied. A transaction whose checksums were not saved is undone. The chain is gone.

A deletion that merges one branch page three times could still read an unverified header. That can cost memory, but the check afterwards keeps its rows from being used.

**Test.** `TestStaleOrDamagedPageHidesNoRow`, which replaces `TestVanishedRowIsDamage`, `TestUpdateAcceptsNoDamagedPage`, `TestUpdateWithoutSavedChecksumsIsUndone`.

**Cost.** A second file, of 1 MB for each GB of index, is written for each batch. The code depends on bbolt's page layout. One run of `BenchmarkFindStreamByKey` on a busy machine: 1,222 bytes for a stream, 18,000 streams indexed in a second, 0.07 ms for a lookup.
