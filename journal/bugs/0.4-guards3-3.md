# guards3-3: a stalled counter disk failed every trial

- **Found by:** a model tester, in the fix of [updates-3](0.4-updates-3.md).
- **Symptom:** With the disk of `counter_file` frozen, an update reached rescue mode, but ended `rolled_back`: "the ground did not confirm the new slot".
- **Cause:** The trial rewrote the counter to learn whether it was usable, and that write never returned.
- **Fix:** That matters only if the saved data fails its check, so the trial tests the counter only then. A timeout would not do, because the process could not exit.
- **Test:** `TestTrialWritesToTheCounterDiskOnlyAfterAMismatch`.
