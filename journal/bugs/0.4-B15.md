# B15: commands miss the pass after a lossy uplink-only pass

- **Found by:** a model tester of recorded histories, as the remainder of [witness-5](witness-5.md). Two earlier attempts, with fixed lifetimes, did not reproduce it.
- **Symptom:** With random lifetimes, loss and pauses of the leader, 7 of 1,500 simulator seeds had commands that were on board for a whole pass without a backhaul, and were not connected.
  With real processes, a command behind three lost ones, with lifetimes of 24, 20 and 16 s, missed that pass in both runs. Behind two, it arrived.
- **Cause:** A report has three steps of expiring predecessors, and further ones shared the last. Any older command with an ordinary lifetime is such a step. The wait for the third lost command then ended at that one's deadline, an hour later.
- **Fix:** The two steps are merged for which that prolongs a wait by the smallest factor. The smallest difference would merge a minute into an hour before a day into two days.
- **Second cause:** 3 of 4,000 seeds still failed. When a predecessor expires, the leader revokes the next opening and stages it again. The replacement followed a read of 5 ms, and the backhaul failed in between.
  The revocation now waits for that read, so both are in one update. A cancellation's does not wait.
- **Test:** `TestFourthExpiryIsMergedWhereItAddsTheLeastWait` and `TestCommandsUseThePassAfterALossyUplinkOnlyPass`, of which about 3,000 seeds pass. The real command now arrives at the last deadline of the three.
- **Remaining:** Behind more than three steps, a command can wait until the next step's deadline. No format changes.
  The first sighting preceded the three steps, so its cause was another: a wait that only the ground could end, which [order on board](../connection-order.md#order-on-board) has replaced, is the likeliest.
