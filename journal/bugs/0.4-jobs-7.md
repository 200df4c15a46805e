# jobs-7: two files were written through a link into one

- **Found by:** a model tester.
- **Symptom:** The push ended `installed`, and two paths had the same content.
- **Cause:** The agent knew only the links in the record of the push's own path, and did not compare destinations.
- **Fix:** The plan looks a link up in every record above it, and refuses two entries with one destination. See [Installation as a transaction](../installation-transactions.md).
- **Test:** `TestLinuxDirectoryIsNotWrittenThroughTheLinkOfAnotherPath`, `TestLinuxDirectoryPushFollowsTheModelThroughDiskFaults`.
