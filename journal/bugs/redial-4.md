# redial-4: one pull of over 256 large sources blocked the agent

- **Found by:** a model tester of the fixes to the agent and `pull`.
- **Symptom:** Beside a bulk pull of 300 files of 10 MB, an expedited push was not installed in 40 s.
- **Cause:** The fix of [tunnels-2](tunnels-2.md) sent every request, and each unfinished reply holds one of the agent's 256 request slots.
- **Fix:** That queueing is removed, and an interruption counts the sources without a confirmed request. Freeing the slot early was rejected: each reply holds a compressor, and agents of 73b1aa6 would still block.
- **Test:** `TestInterruptedPullReportsTheSourcesAboveItsLimit`.
- **Cost:** tunnels-2 is open again.
