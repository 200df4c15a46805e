# lifecycle-12: a removed spacecraft halted a rollout with `recovery_overridden`

- **Found by:** a model tester.
- **Symptom:** Nobody had overridden a recovery.
- **Cause:** Its waiting transfer took the ended rollout for a lost job record.
- **Fix:** That transfer fails, with the removal as its reason.
- **Test:** `TestWaitingTargetOfARemovedSpacecraftReportsNoOverride`.
