# tools-3: a webhook posted a removed customer's events to a later one with its name

Found by a model tester of the tools.

**Cause.** Webhooks select events by name, and since the fix of api-21 a removed customer keeps its name.

**Fix.** Once another customer has had that name, the removed one appears as `NAME (removed customer ID)`.

**Test.** `TestEventsOfARemovedCustomerLoseAReusedName`.

**Cost.** The removed customer's events that were not posted by then never are.
