# connectors-8: `send --wait` exits 1 after a complete delivery

- **Found by:** a model tester, on release 0.4.
- **Symptom:** A loss of quorum after the delivery failed the command, so a script would send twice.
- **Cause:** `runSend` returned the error of freeing the reply.
- **Fix:** That is a notice. The reply's deadline frees it.
- **Test:** `TestSendSucceedsAlthoughItCannotFreeTheReply`.
