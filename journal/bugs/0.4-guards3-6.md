# guards3-6: during a restore's replay, a token from after the backup got 401

- **Found by:** a model tester.
- **Symptom:** While the restored cluster waited for the stations, such a token got a final 401, although the replay restored it. `events --follow` exited. By reading, so do `webhook` and the `connect` of a session, and nearly every session is later than the backup.
- **Cause:** The gateway looked the token up, and checked its role, before it checked the suspension.
- **Fix:** A suspended registry may be behind, like that of a gateway that has not caught up, so it gives 503 first.
- **Test:** `TestSuspendedRegistryGivesNoFinalRefusal`.
