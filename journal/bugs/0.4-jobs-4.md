# jobs-4: an expedited fix waited for a bulk push to another path

- **Found by:** a model tester.
- **Symptom:** It expired, although its base was on board.
- **Cause:** The agent waited for each push of the base's content before it looked for that base.
- **Fix:** It waits only if the base is missing.
- **Test:** `TestLinuxDeltaWhoseBaseIsOnBoardWaitsForNoPush`.
