# guards3-7: a retirement undid a concurrent first grant

- **Found by:** a model tester, in the fix of [grants-1](0.4-grants-1.md).
- **Symptom:** `grant add` and `engineer remove --retire` of an unrestricted account ran at once, and both succeeded. In 2 of 48 tries, a saved stream that the grant did not allow was not failed.
- **Cause:** The removal has no expected version, and its tombstone took `IsRestricted` from the record that the gateway had read.
- **Fix:** The leader gives every retirement `RetainsGrants`, which now also takes that field from the registry at the time of the change. While a gateway runs 0.4, the race remains, and the changelog already excludes retiring a restricted account then.
- **Test:** `TestRetirementKeepsARestrictionThatWasCommittedJustBefore`.
