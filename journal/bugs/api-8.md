# api-8: the webhook never posted `restored`

**Found by** a model tester of the API. After a restore, a webhook's customer was not told that its saved streams were lost.

**Cause.** The event has no customer, and endpoints got only their customer's events.

**Fix.** Every endpoint gets it.

**Test.** `TestRestoreIsPostedToEveryEndpoint` (webhook).

**Cost.** None.
