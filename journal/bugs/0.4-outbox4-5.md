# outbox4-5: the queries of sent files starved the outbox

- **Found by:** a model tester, in the [sent files](../sent-files.md).
- **Symptom:** With 300 kept transfers, a payload that was on for 25 s in each gap never emptied its outbox again. With 1,024, it needed over 160 s.
- **Cause:** In a gap the agent started one query of 32 transfers every 5 s, and those of the kept files came first after each start.
- **Fix:** Once a query is delayed, a full one is followed by the next at once. The delay only serves to fill a query.
- **Test:** `TestLinuxQueriesOfSentFilesDoNotDelayThoseOfTheOutbox`.
