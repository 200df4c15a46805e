# files4-2: without UDP, a payload that is off during passes installed no push

- **Found by:** a model tester, in the fix of limit-5.
- **Symptom:** The payload's firewall dropped UDP port 7070. After six passes, a push of 3 bytes was still `active`.
- **Cause:** No time query had dated the agent's state, so it held the push under an ID of its process. The gateways released it for that ID in the next pass, and the next process held it again.
- **Fix:** The ID is stored in the state directory, so it changes only when that is lost.
- **Test:** `TestLinuxUndatedStateKeepsItsIDUntilItIsLost`.
- **Cost:** Such a payload still needs a second round trip for each push or deletion. One that loses `.passvpn` at every boot must be on during a pass, because nothing on board knows of a later job.
