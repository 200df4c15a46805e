# B14: bytes for a bucket could take the room of expedited files

Found by a model developer.

**Symptom.** Known from reading only: if a store fails, its buffered bulk bytes are stored beyond their 13/16 of the share.

**Cause.** The check of each segment against its priority's limit omitted those bytes.

**Fix.** It counts them.

**Test.** `TestBytesThatWaitForABucketCountTowardsTheirPriority`.
