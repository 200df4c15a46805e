# jobs-14: a `--then` command was sent after its deadline

- **Found by:** a model tester.
- **Symptom:** On a slow disk, it was 12 s late.
- **Cause:** Two records were written between the last check and the text.
- **Fix:** The agent checks the deadline again after those writes.
- **Test:** `TestCommandIsNotSentIfItsDeadlinePassesAfterTheDial`.
