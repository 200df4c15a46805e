# tools-10: a removed payload's blobs used the quota for ever

- **Found by:** a model tester.
- **Symptom:** No command could free them.
- **Cause:** Collection ignored the records of removed spacecraft, but not those of removed payloads.
- **Fix:** It also ignores a settled record whose key names a payload with a tombstone, unless the customer has that address again.
- **Test:** `TestRemovedPayloadKeepsNoBlob`.
