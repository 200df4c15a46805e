# imagery-4: a store that failed its listings hid large files

Found by a model tester.

**Symptom.** Parts went to the bucket, the agent deleted the file, and there was neither an object nor an event.

**Cause.** The forwarder did not depend on the listing, and the exporter dropped its error unless the inbox was paused.

**Fix.** Parts go to a bucket only while its latest listing has succeeded. A failed listing gives `store_failed` while parts are there, and the agent keeps their file ([query](../transfer-queries.md)).

**Test.** `TestFailedListingKeepsPartsInTheInboxAndIsReported`.
