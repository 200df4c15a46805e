# pulls-1: unfinished pulls block the agent

Fixed since, by [the redesign of pulls](../pulls.md). The rest describes 0.3.

- **Found by:** a model developer who examined a lead.
- **Symptom:** Beside four pulls of 64 files of 30 MB, an expedited push was not installed within 30 s. Files of 10 MB did not block it.
- **Cause:** Each pull holds one of the agent's 256 request slots until its reply is saved.
- **Fix:** Open. With separate slots for pulls, the push took 0.5 s in one run. That change was not kept, because no tester had checked its memory and descriptors.
- **Test:** None.
- **Cost:** None, since no code changed.
