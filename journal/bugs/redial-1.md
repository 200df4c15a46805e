# redial-1: a redial blocked every other push

- **Found by:** a model tester of the fixes to the agent and `pull`.
- **Symptom:** Beside a push with a closed `--then` port, a push of 5 MB missed a pass of 30 s and expired.
- **Cause:** The redial of [tunnels-1](tunnels-1.md) held `installMutex` for up to a minute.
- **Fix:** The agent dials once.
- **Test:** `TestClosedCommandPortEndsThePushAfterOneDial`. It was not seen failing, because the redial needed an option that is now removed.
- **Cost:** A closed port drops the command again.
