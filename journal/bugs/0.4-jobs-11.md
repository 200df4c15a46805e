# jobs-11: an earlier push overwrote a later release's file through a link

- **Found by:** a model tester.
- **Symptom:** Both jobs ended `installed`.
- **Cause:** Versions were kept by name, and the rename follows links.
- **Fix:** Pushes and deletions record and compare both names, and the version of each link on the way. See [Installation as a transaction](../installation-transactions.md).
- **Test:** `TestLinuxVersionsFollowSymbolicLinks`.
- **Cost:** A job through a link that a later directory contains is `superseded`, even if that link is unchanged.
