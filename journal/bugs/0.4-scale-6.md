# scale-6: followers of a large fleet's events fall behind for good

- **Found by:** a run of ten fleets on six gateways, after the fix of scale-1.
- **Symptom:** Followers read events 15 minutes after they occurred. The checker so reported 1,408 commands and replies as lost. On the one load machine that reached its final listing, its 90 such commands matched the 90 streams that were listed as expired.
- **Cause:** Each page of 1,000 events called all 261 shards, for four events each.
- **Fix:** [A follower that is behind reads up to 16 pages at once](../queries.md#followers-at-ten-fleets).
- **Test:** `TestFollowerReadsABacklogInFewQueriesAndEachPageHasItsCursor`.
- **Cost:** Such a follower of over 250 shards holds up to 16,000 events in the gateway's memory.
- **Evidence:** With `maxReadAheadPageCount` at 1, which is the earlier behaviour, the test fails: 15 pages take 15 queries, not at most 4.
