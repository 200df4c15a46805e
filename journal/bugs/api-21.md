# api-21: a webhook skipped a removed customer's events

**Found by** a model tester of the API. They were never posted.

**Cause.** Their customer name was empty.

**Fix.** Tombstones keep the names, as in api-4.

**Test.** `TestEventsOfARemovedCustomerArePosted`.

**Cost.** Records that were removed before the upgrade have no tombstone.
