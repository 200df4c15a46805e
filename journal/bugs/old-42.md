# old-42: priority stopped working between more than 20 customers

**Found by** a model that read the journal and the code. Beside 23 bulk backlogs, an expedited upload got an equal share of the link.

**Cause.** The minimum shares summed to the whole link.

**Fix.** Above 20 waiting customers they sum to half of it. The upload then got 53.4 %, and each other customer 2.0 %. With exactly 20, the promised 5 % each is the whole link.

**Test.** `TestPriorityHasHalfOfTheLinkAmongManyCustomers` (schedule). `TestNoneOfManyCustomersStarves` required the equal shares that were the bug, and now requires the new minimum, with the same tolerance.

**Cost.** Above 20 customers, the minimum share of lower priorities is halved. Stations and spacecraft need the upgrade.
