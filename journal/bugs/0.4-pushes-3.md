# pushes-3: after a restore, a retry replaced a later push on an agent that had lost its state

- **Found by:** a model tester, from a developer's reading of the fix of limit-5.
- **Symptom:** The retry ended `installed`, and the path had the older file.
- **Cause:** The gateways released a held job because their list had no later one, although the restore had lost that.
- **Fix:** A held job from before a restore or an override fails unchanged, and its message says to create it again.
- **Test:** `TestPushFromBeforeARestoreIsNotReleasedForANewState`.
- **Cost:** That includes a job that was queued before the agent's first start.
