# passes-11: after a restart, a failed stream blocks a later one

- **Found by:** a model tester, on release 0.4.
- **Symptom:** A stream failed at a closed port in an uplink-only pass. After a restart on board, its successor was never dialled.
- **Cause:** Only memory said that the failed stream had been offered in order.
- **Fix:** A refusal, reset or timeout in its record proves that too, as a connection does.
- **Test:** `TestSuccessorOfARefusedStreamIsOfferedAfterARestart`.
- **Cost:** None.
