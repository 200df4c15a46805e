# access-13: two listings ignore the payload of their target

- **Found by:** a model tester, on release 0.4.
- **Symptom:** With two payloads of a customer on one spacecraft, `/v1/events/latest` and `/v1/jobs` listed the other payload's records.
- **Cause:** Three listings parsed `target` separately. One kept only the spacecraft, and one did not remove the DNS suffix.
- **Fix:** All use `ParsePayloadFilter`, and the shards filter the events.
- **Test:** `TestEveryListingFiltersBeforeItLimits`.
