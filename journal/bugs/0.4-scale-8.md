# scale-8: events were read over 10 s late on gateways that were not saturated

- **Found by:** a developer, with ten fleets on six gateways. Two expiries were read 10 to 15 s late.
- **Cause:** Listings had only the room that commits left in the admission window. The ordinary commits in flight exceeded that window, so eight readers of one customer ran one at a time.
- **Fix:** While no gateway is saturated, a customer's listings have a resting window of their own.
- **Test:** `TestListingsWaitForCommitsOnlyOnSaturatedGateways`.
- **Cost:** Listings can use more CPU time until they saturate a gateway.
