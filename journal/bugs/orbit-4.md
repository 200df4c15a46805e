# orbit-4: several readers used up the reserve of short replies

**Found by** a model tester of passes. With 16 readers that free nothing and a share of 16 MiB, the ground held 103.3 to 104 % of the share, and a reply of 3 bytes never arrived.

**Cause.** Each long stream with a reader could take 256 KiB of the reserve, with no bound on their sum.

**Fix.** Long streams may use only the first half of the reserve, and are then paused. The same case now holds 101.9 %, and the reply arrives.

**Test.** `TestReadersOfLongStreamsLeaveAReserveForShortOnes` (shard).

**Cost.** A long stream whose reader keeps up is paused once the customer holds 1/64 more than its share, instead of 1/32.
