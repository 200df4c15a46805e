# connectors-14: `stream read --offset N --release` destroys unprinted bytes

- **Found by:** a model tester, on release 0.4.
- **Symptom:** The bytes before N left custody, although the command had not printed them.
- **Cause:** An acknowledgement frees everything below its offset.
- **Fix:** The command refuses `--release` if `--offset` skips bytes in custody.
- **Test:** `TestSendAndStreamCommands`.
- **Cost:** A script that resumes with both flags must release the earlier bytes as it reads them.
