# scale-7: bulk uploads had zero windows of up to 33 s without a fault

- **Found by:** a developer, with ten fleets on six gateways. The 8 KiB pieces that answer a waiting upload stopped at second 38.
- **Causes,** found by reading and shown in virtual time; that run had no trace of the budget:
  1. The pieces shared the budget of large bodies, which had shrunk to three of them. A shard's pieces waited for a turn behind every other shard's body, and a turn was one transfer of any size.
  2. While any window waited, no other could start, even with the whole budget free. Each waiter woke the next on another loop, so a node started one transfer for each such hop, and a queue that had formed kept itself. Stored downloads and reads had the same limit.
- **Fix:** The pieces have a budget of their own. A waiting window reserves only the bytes of its next transfer, and all that have credit are woken at once.
- **Test:** `TestUploadsProgressWhileOtherShardsHoldTheReplicationBudget`, `TestWaiterOnABusyLoopReservesOnlyItsNextTransfer`.
- **Still open:** In one of two later runs of ten fleets on six gateways, three uploads to one spacecraft had no ACK for 17 to 19 s without a fault. That run had no trace either. Calls of one customer wait for a path in one queue, which is the next guess.
- **Cost:** Up to 768 KiB more can be uncommitted on a slow path.
