# lifecycle-10: removing a payload split a file's parts

Found by a model tester.

**Symptom.** A payload was removed during an outage of its store. A file with one part in the bucket and the others in the inbox was never joined, and small files were stored under an address.

**Cause.** The export named a removed payload by its address, and grouped parts by that text.

**Fix.** It takes the name from the tombstone, as the API does. Parts with one transfer ID belong together whatever their names, which also joins those that 0.4 left.

**Test.** `TestPartsOfARemovedPayloadKeepItsName`.
