# saturation-3: one customer's flood has another's datagrams refused with `queue_full`

- **Found by:** a model tester, on release 0.4.
- **Symptom:** Up to 368 of 800 datagrams were refused, with an empty queue.
- **Cause:** The datagrams that wait for a commit had one limit for all customers, first come, first served, in the shard client and in the edge. Both reported it as `queue_full`.
- **Fix:** Both limits use the rule of the other budgets: an account may hold twice what is free. The reason is `slow_commit`.
- **Test:** `TestDatagramFloodToManySpacecraftLeavesAnotherCustomerItsShare`.
