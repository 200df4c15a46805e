# sockets-5: a changing file blocks its directory's pull

Fixed since, by [the redesign of pulls](../pulls.md). The rest describes 0.3.

- **Found by:** a model tester of the clients.
- **Symptom:** A database of 20 MB got a row every 50 ms. `pull` exited 1 after 40 s with "unexpected EOF", and none of five unchanged files arrived.
- **Cause:** From reading: `sendBatch` ends the batch at a digest mismatch, and each retry starts at that file.
- **Fix:** Open. None was tried.
- **Test:** The expected failure `sockets-5`, whose control passes.
- **Cost:** None, since no code changed.
