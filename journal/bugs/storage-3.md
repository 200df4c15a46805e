# storage-3: one bit in a history index ran keyed commands twice

**Found by** a model tester of storage. With one bit of a page's row count inverted, 64 of 400 repeated keys opened new streams, and 64 events were not listed.

**Cause.** Rows had checksums but pages had none, so rows could vanish and leave valid neighbours.

**Fix.** A first fix gave each row the CRC-32 of the next key. That missed a lost write which leaves an earlier version of a leaf, so every page now has a checksum: see [ops-6](ops-6.md), which has the tests and the cost.

An index of 73b1aa6 is rebuilt once, at the first start.
