# user-2: a service that a check had restarted died

- **Found by:** a model tester.
- **Symptom:** It got EPIPE on stdout a second after the check had passed.
- **Cause:** The agent closed the pipes a second after the command's exit.
- **Fix:** A `cat` in its own session takes over a pipe that a background process still has, so that process also outlasts the agent.
- **Test:** `TestLinuxBackgroundProcessCanWriteAfterTheAgentHasExited`.
- **Cost:** One `cat` for each such pipe, until its last writer has closed it.
