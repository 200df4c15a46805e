# clients-4: `proxy` never ends after a resumed upload

- **Found by:** a model tester, on release 0.4.
- **Symptom:** After a network fault, SIGTERM left `proxy` waiting, and its stream open.
- **Cause:** The gateway reports the saved offset once, which can precede the resent bytes. The client freed only what the attempt had read, and forgot the offset.
- **Fix:** The attempt keeps that offset, and frees bytes below it as it reads them.
- **Test:** `TestBytesThatAnEarlierAttemptSavedAreFreedOnceResent`.
