# tokens-1: a backward correction of cluster time extends invitations and renewable tokens

Status: open. It was a remainder of [time-2](time-2.md).

- **Found by:** the model that fixed time-2, by reading.
- **Symptom:** After a correction by an hour, an invitation expires 3,600 s after its 3 days, and an unused token 3,600 s after its 90 days.
- **Cause:** An expiry is an absolute cluster time, and the registry records no clock epoch. `--lifetime` uses the client's clock instead: such an invitation for 10 s was refused after 15 s.
- **Fix:** An attempt stored a clock origin in each token, and both scripts then held. It was not kept: it changed the control log, did not cover reboots or restores, and had no tester.
- **Test:** The expected failure `passes/correction_extends_tokens.py`, with and without `--renewable`. It reads the expiry from the API.
- **Cost:** None, since no code changed.
