# bind-1: a WireGuard server could lose its own port at its start

- **Found by:** a run of the edge tests.
- **Symptom:** `NewServer` failed with "address already in use".
- **Cause:** It closed an exclusive socket before it bound the shared ones. A child process keeps a closed socket bound until its exec, and another socket can take the port meanwhile.
- **Fix:** The exclusive socket stays open, and becomes the first shared one.
- **Test:** `TestServerSocketsOpenWhileChildProcessesStart` failed 10 of 10 runs without the fix, and 0 of 20 with it.
- **Cost:** None is known.
