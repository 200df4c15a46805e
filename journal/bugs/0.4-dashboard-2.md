# dashboard-2: a restricted account sees no latest events

- **Found by:** a model tester, on release 0.4.
- **Symptom:** After a colleague's 21 pushes, the account's page said "No events yet."
- **Cause:** The limit was applied before the filter on the account.
- **Fix:** The shards select the account's events by its index.
- **Test:** `TestEveryListingFiltersBeforeItLimits`.
