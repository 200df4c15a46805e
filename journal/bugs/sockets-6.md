# sockets-6: Ctrl-C at sftp's prompt ends the session

This page describes release 0.3. [A later decision](../local-tool-ends.md) closes what it leaves open.

- **Found by:** a model tester of the clients.
- **Symptom:** `proxy` exited, and sftp lost its connection, in 2 of 2 runs.
- **Cause:** From reading: `main` handles SIGINT although it was inherited as ignored.
- **Fix:** Open. None was tried.
- **Test:** The expected failure `sockets-6`, whose control passes.
- **Cost:** None, since no code changed.
