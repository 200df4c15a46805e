# sockets-7: a directory's pull omits absolute links

Fixed since, by [the redesign of pulls](../pulls.md). The rest describes 0.3.

- **Found by:** a model tester of the clients.
- **Symptom:** `pull` exited 0 with 0 files, in 2 of 2 runs.
- **Cause:** From reading: `os.Root` rejects every absolute link, and `listDirectory` skips it.
- **Fix:** Open. None was tried.
- **Test:** The expected failure `sockets-7`, whose control passes.
- **Cost:** None, since no code changed.
