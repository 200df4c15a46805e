# outbox4-1: an outbox never emptied if the link came up after the agent

- **Found by:** a model tester, in the [sent files](../sent-files.md).
- **Symptom:** A payload was off in each pass, and reached its spacecraft 3 s after each start of the agent. After four passes, no file had left the outbox.
- **Cause:** The agent asked for the earlier answers once, for 250 ms, and took silence for the lack of an answer.
- **Fix:** It repeats the request each second. Meanwhile, for at most 5 minutes, it evicts nothing, because an unread answer may say that the ground lacks the file.
- **Test:** `TestLinuxEarlierAnswerIsReadOnceTheSpacecraftIsReachable`.
