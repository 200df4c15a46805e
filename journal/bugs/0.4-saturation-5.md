# saturation-5: `connect` resets a download that its tool has read

- **Found by:** a model tester, on release 0.4.
- **Symptom:** About 1 % of half-closed downloads kept a part of their reply in custody, and later got `reply_expired`.
- **Cause:** `abortOnceClosed` took the end of the tool's socket for an exit, also after the reply's FIN, and reset the connection before it had passed on the last ACKs.
- **Fix:** It leaves a connection whose reply has its FIN to the relay, and otherwise passes the ACKs on first.
- **Test:** `TestClosedSocketIsNotResetBeforeItsACKsArePassedOn`.
