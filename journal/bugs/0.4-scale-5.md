# scale-5: a customer is refused within its share

- **Found by:** a model tester, at a gateway's failure. Four fleets on three gateways later had 96 such refusals, within 3 s of two faults.
- **Reproduction:** Two customers offer 30,000 small writes a second each, and a third 1,500 commands, to three starved gateways of one core. The checker counted 4,654 refusals within a share.
- **Cause:** The limiter had no share. It refused any overdue request of a customer whose backlog exceeded a threshold, which fell to about 40 writes once many customers waited.
  That backlog was in CPU cost, so five new streams or one upload's window exceeded it, whatever the other customers were getting.
- **Fix:** Each tick computes the max-min share of the operations that were served, as the promise and the checker do. A customer below it is admitted once overdue. The window still counts CPU cost.
  Those customers together offer no more than was served, so they cannot keep an overload going.
  The reproduction then had none among 39,252 and 46,827 refusals, where the earlier build had 4,665 among 79,190. The runner was late in all three runs.
- **Wrong guess:** that such a rule would admit a new overload of uneven customers for 6 s. That holds for a fraction of the best-served customer, but not for the max-min level: in a model with 800 customers, answers took 1.1 s with and without it.
- **A first version** left the work in flight out of what was served. Ten fleets then had 7 wrongful refusals: one gateway had stalled for 1.4 s, so over half of its recent work was in flight, and its share fell to a light customer's demand.
  In a model of that stall with 2,500 customers, the first 223 were refused, and now the first 46. After a loss of two thirds of the capacity, answers take 2.2 s instead of 1.7 s.
- **Test:** `TestStallOfOneGatewayDoesNotCollapseTheShare`, `TestCustomerWithFewerOperationsIsNotRefusedForTheirCost`, `TestLightCustomerWithAWaitingUploadIsNotRefusedInABurst`, `TestOverloadByUnevenCustomersIsAnsweredInTime`.
- **Cost:** A customer that only opens streams can take 8 times the CPU time of one that only writes.
- **A remaining difference:** The writes that a paused client has merged are one operation for the gateway, which never sees them apart. The checker counts each.
