# clients-4: closing the terminal skipped send's abort and connect's drain

Found by a model tester of the clients.

**Cause.** Only SIGINT and SIGTERM were handled.

**Fix.** SIGHUP stops each client command in the same way, unless it is ignored, as under `nohup`; `proxy` keeps its own rule. After it, a closed output no longer kills the process. The EOF of a terminal that has hung up is an error, so it cannot complete an upload.

**Test.** `TestHangUpAbortsASend`, `TestLinuxClosedTerminalIsNoEndOfInput`.

**Cost.** `connect` can outlive its terminal by 30 s.
