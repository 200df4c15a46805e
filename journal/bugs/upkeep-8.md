# upkeep-8: the dashboard never shows the `restored` event

**Found by** a model tester of the operator's tools. After a restore that lost a saved stream, and after an override, `/v1/events/latest` and the dashboard's Events page had no `restored` row.

**Cause.** Neither event is in a shard's history. Only `ListEvents` added them.

**Fix.** `ListLatestEvents` adds both, for every reader and target.

**Test.** `TestLatestEventsIncludeAnOverrideAndARestore`.

**Cost.** None was measured. No format or protocol changes.
