# core2-6: a waiting SSH login blocks commands to other ports

- **Found by:** a model tester, on release 0.4.
- **Symptom:** With nine stalled logins, the tenth kept its turn in the order of connections for a whole pass, and a later command expired.
- **Cause:** Only a silent port is overtaken. This one answered, but the pacer gave it no slot.
- **Fix:** While overdue logins with a stalled one fill the limit, the waiting dial counts as refused, like one to a closed port. It dials again once a login may start. Overtaking at every wait for a slot was rejected, because it would reorder an ordinary burst of logins and a command after them.
- **Test:** `TestStalledLoginsDelayNoStreamToAnotherPort`.
- **Cost:** The command still waits about 35 s, until the logins are overdue.
