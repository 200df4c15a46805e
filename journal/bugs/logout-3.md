# logout-3: a logout in an outage loses its FIN

This page describes release 0.3. [A later decision](../local-tool-ends.md) closes what it leaves open.

- **Found by:** a model tester of the fixes of [hangup-1](hangup-1.md).
- **Symptom:** ssh exited while the gateways were down for 3 s, and the stream stayed `active`.
- **Cause:** `proxy` stops 1 s after SIGHUP, and `Relay` 1 s after a failed write.
- **Fix:** Open. 0cd51bc0 waited up to 30 s for an input that had ended. It was undone, because [logout-1](logout-1.md) then showed in an outage too, in 3 of 3 runs. Its test also hung under `nohup` (logout-2).
- **Test:** The expected failure `logout-3`, whose control passes.
- **Cost:** None, since no code changed.
