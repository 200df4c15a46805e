# scale-3: near capacity, a gateway fault stalled ACKs for 12 to 21 s

- **Found by:** a model tester, with four fleets on three gateways of 8 cores.
- **Causes:** Rebuilds of connections waited for admission. A long turn of an edge loop counted as a paused gateway. Claims of devices raced with the complete list of them.
  A shard with one follower had no limit on the bulk bytes queued for it.
  The client and the adopter [chose different gateways](../failover-stalls.md#one-claim-for-each-device), and a returned gateway [got no active device](../device-balance.md).
- **Fix:** Partial, so it remains a known issue. See [the phases](../failover-stalls.md#near-capacity) and [the shards with one follower](../failover-stalls.md#a-shard-with-one-follower).
  Its commits were also delayed by small appends that bypassed the send window, by one lost packet that counted as congestion, and by appends that waited for the disk one at a time.
  With four fleets on three gateways, the longest stalls of two valid runs were [5.2 and 6.3 s](../time-budget.md#four-fleets-on-three). The target of 5 s is not met, and ten fleets on six still have stalls of up to 9.5 s.
- **Test:** `TestOnlyTheSuccessorThatItsClientWouldChooseAdoptsADevice`, `TestHealthyGatewayOffersNoDeviceJustAfterAFailover`, `TestElectedLeaderDoesNotWaitBehindGroupsWithOneFollower`, `TestSlowOnlyFollowerThrottlesBulkProposals`,
  `TestSmallAppendsLeaveTheWindowToAGroupWithOneFollower`, `TestRareLossDuringAHostDelayDoesNotSlowThePath`, `TestWaitingAppendsAreReadAndSentTogether`.
- **Cost:** Rebuilds use CPU time that admission does not count. While a gateway is down, a shard's bulk writes run at its remaining follower's speed.
