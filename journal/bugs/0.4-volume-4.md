# volume-4: each webhook endpoint reads the events of all customers

- **Found by:** a model tester, on release 0.4.
- **Symptom:** The start of 40 endpoints took 11 to 22 times the CPU time of one read of all events, and caused over 30 changes of leader.
- **Cause:** `GET /v1/events` could not select a customer, so the endpoint discarded the others' events.
- **Fix:** The parameter `customer` selects the index of that customer, on its shards only. It accepts the name of a removed customer.
- **Test:** `TestEveryListingFiltersBeforeItLimits`.
- **Cost:** A `passvpn webhook` of 0.5 needs gateways of 0.5.
