# imagery-5: `bucket set` passed while a part arrived

Found by a model tester.

**Symptom.** The first part went to the old prefix during the check, and the others to the new one. The file was deleted on board and never stored.

**Cause.** Nothing stopped parts between the listing and the commit.

**Fix.** The check first commits a fence for each spacecraft, and a part's stream is freed only if no fence is set after its upload. So the listing has the part, or the inbox keeps it. A refusal lifts the fence, which otherwise ends after two minutes. The [query](../transfer-queries.md) also repeats such a part.

**Test.** `TestNoPartGoesToABucketAfterItsChangeIsAccepted`.

**Cost.** One more commit for each part. A change of bucket needs the shards of the customer's spacecraft.
