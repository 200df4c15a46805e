# api-2: a filtered cancellation discarded the replies of delivered streams

**Found by** a model tester of the API. Of about 880 streams that `stream cancel --label` changed in a pass, 24 to 29 had been delivered since the listing, and lost their replies.

**Cause.** The filter applied only to the listing, and `Cancel` was unconditional.

**Fix.** The command carries the state, `pending` and `abandoned` of the filter, and the state machine checks them.

**Test.** `TestFilteredChangeReachesOnlyStreamsThatWereAndAreSelected` (httpapi).

**Cost.** A field in the logged command.
