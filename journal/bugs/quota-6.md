# quota-6: one reply overshot a small downlink share and its reserve, so that other replies hung

**Found by** a model tester of quotas. A reader that frees nothing reached 103 to 110 % of a share of 16 MiB, and a reply of 3 bytes never arrived.

**Cause.** Arriving bytes were compared with the pressure of the last poll, up to 250 ms old.

**Fix.** Each piece is also compared with the share itself, counting the customer's saved bytes, those on their way to the log, and those that precede it in the link's buffer.

**Test.** `TestBurstBetweenPressureUpdatesLeavesTheReserve` (shard).

**Cost.** The bytes in flight at the whole share are discarded up to 250 ms earlier, and sent again.
