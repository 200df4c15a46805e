# standby-3: a datagram was discarded during a replay of the registry

- **Found by:** a model tester of the core, from the code. Three runs with separate processes were inconclusive: delivery stalled after the override, with and without the fix, probably because the override had lost the plan.
- **Symptom:** A queued datagram is discarded as `forbidden` if the link takes it while a replay has not yet restored its payload.
- **Cause:** `findDiscardReason` took the missing payload for a removed one.
- **Fix:** Taken datagrams wait for the end of the replay.
- **Test:** `TestDatagramWaitsForTheReplayOfItsPayload`.
- **Cost:** No queued datagram is transmitted during a replay, so one can miss a pass or expire, with its event. Taken datagrams are read again until the replay ends. No format changes.
