# passes-10: receive-only passes carry nothing after an interrupted handshake

- **Found by:** a model tester, on release 0.4.
- **Symptom:** A restarted spacecraft answered a handshake just before LOS. Its next broadcast was under a key that the ground had dropped.
- **Cause:** The ground replaced the data key at the answer, and the spacecraft only at a later uplink segment.
- **Fix:** The answer names the key that the process has resumed, and the ground keeps it if the boot is the same. Postponing the change would only have moved the interval in which the two ends disagree.
- **Test:** `TestBroadcastWorksAfterAHandshakeThatLOSInterrupts`.
- **Cost:** A new field in the response and in the known boot. The key now outlives restarts, until a revocation, a restore or a new boot. A spacecraft of 0.4 keeps the bug.
