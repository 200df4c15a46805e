# logout-1: SIGHUP gives a cut input a FIN

This page describes release 0.3. [A later decision](../local-tool-ends.md) closes what it leaves open.

- **Found by:** a model tester of the fixes of [hangup-1](hangup-1.md).
- **Symptom:** A SIGHUP to the process group of `producer | passvpn proxy` left the stream `delivered` and complete, in 2 of 2 runs. 73b1aa6 has it too.
- **Cause:** `runProxy` takes an input that ends with SIGHUP for complete, because ssh ends every session that way.
- **Fix:** Open. None was tried.
- **Test:** The expected failure `logout-1`, whose control passes.
- **Cost:** None, since no code changed.
