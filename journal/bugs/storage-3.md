# storage-3: one bit in a history index ran keyed commands twice

**Found by** a model tester of storage. With one bit of a page's row count inverted, 64 of 400 repeated keys opened new streams, and 64 events were not listed.

**Cause.** Rows had checksums but pages had none, so rows could vanish and leave valid neighbours.

**Fix.** Each row carries the CRC-32 of the next key. Every lookup, scan and update verifies that chain, and a gap causes a rebuild. The chain would not notice a lost write that leaves an earlier version of the very same leaf in its page; that needs a store with checksummed pages, as leads-14 does.

**Test.** `TestVanishedRowIsDamage`, `TestFileTableMatchesMemoryTable` (history).

**Cost.** An index of 73b1aa6 is rebuilt once, at the first start. `BenchmarkFindStreamByKey`, one run each on a busy machine: 1,195 to 1,243 bytes for a stream, 25,400 to 14,100 streams indexed in a second, and lookups unchanged at 0.15 ms.
